# `from:Weiss*` found less than `from:Weiss`

- **Found by:** an independent test of queries and matching.
- **How it showed:** A final `*` lost every mail whose address does not start with the name, and `"Dana Weiss"*` lost `Weiss, Dana`.
- **Cause:** One word with a `*` was taken for the start of an address, and a phrase with a wildcard had no other name order.
- **Fix:** In `Grammar7` a prefix reads the display names too, and a phrase is rotated with each wildcard on its word.
- **Test:** `TestPrefixFindsWhatItsStemFinds`, `TestGrammar7ChangesOnlyNewQueries`
