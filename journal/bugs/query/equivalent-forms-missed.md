# Four forms of a term missed what their plain forms find

- **Found by:** an independent test of queries and matching.
- **How it showed:** `"1,250,000 USD"` missed `1,250,000.00 USD`, `Perl?,` missed `Perl`, a bare `*north.example` read no addresses, and `from:"Dana Weiss"~1` was refused on mail.
- **Cause:** Zero cents are a word inside a phrase. Two rules tested only the last or the first character of a term. A proximity needed a text field.
- **Fix:** `Grammar7` adds the phrase with zero cents, ignores punctuation after `?` and a leading wildcard in those rules, and reads a proximity on a field that names people as a name.
- **Left as it is:** `why??` has only wildcards, because `20??` must not match `20`.
- **Test:** `TestGrammar7ChangesOnlyNewQueries`
