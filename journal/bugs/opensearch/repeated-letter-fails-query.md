# A party with a run of one letter failed the source

- **Found by:** an independent test of queries and matching.
- **How it showed:** A masked address with 17 equal letters gave `query_shard_exception`.
- **Cause:** In the expression for a keyword, a capital was both a separator and a letter, so the automaton doubled with each one.
- **Fix:** A capital is no separator there.
- **Test:** `TestPartyWithARunOfOneLetterMatches`
