# A source that filters text misses words with invisible differences

- **Found by:** the list of known bugs.
- **How it showed:** `kickback` misses the word with a soft hyphen in it, unless the term has `~`. The same holds for a line break in Japanese and for `İ`.
- **Cause:** The native protocol ends a word at such a character, and has no operator for these rules.
- **Fix:** Open, and not attempted in code. A native source would have to send all its rows for every word. PostgreSQL and OpenSearch could add the rows that hold such characters, but tokens and the gateway protocol derive the rules from `pushdown`, so both need a new trait first.
- **Cost:** None.
- **Test:** `TestPushedTextMatchesAcrossInvisibleDifferences` is expected to fail
