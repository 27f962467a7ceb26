# `PO-*` matched `possible`

- **Found by:** an independent test of queries and matching.
- **How it showed:** `kickback NOT PO-*` lost "The kickback is possible".
- **Cause:** A text dropped the separator before the `*`, and took the rest for a prefix.
- **Fix:** In `Grammar7` such a term ends at the word.
- **Test:** `TestGrammar7ChangesOnlyNewQueries`
