# A number did not match its Indian grouping

- **Found by:** an independent test of queries and matching.
- **How it showed:** `1250000` missed `12,50,000`, and the reverse.
- **Cause:** Only groups of three digits were a spelling.
- **Fix:** `Grammar7` adds the groups of two.
- **Cost:** A number of six or more digits has three spellings instead of two.
- **Test:** `TestGrammar7ChangesOnlyNewQueries`
