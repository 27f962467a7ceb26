# A search among ties without a time never ended, or repeated rows

- **Found by:** an independent test of the reader of one source.
- **How it showed:** A deletion before such a row left the bookmark refused. Adding `read_mode: sequential` repeated 7 unchanged rows with `may_repeat`.
- **Cause:** Each window of a search chose its own rules. One without the untimed row compared ids, and contradicted the one before it.
- **Fix:** A search that has passed a tie without a key keeps the weaker rules.
- **Test:** Known seeds of `TestChangesAroundRunsOfHiddenTimes` and `TestFrontierContinuesAfterASourceLosesItsRanges`.
