# A search forgets where the ties of its position start

- **Found by:** an independent test of the engine, on the seed 5100798 of `TestChangesAroundRunsOfHiddenTimes`.
- **How it showed:** In a source without `null_keys`, a position among rows without a time was deleted. The rows without a time at the start of the source then came again with `may_repeat`, or the source was refused with `cursor_loop`.
- **Cause:** A search that takes several pages stored the last row that it had passed only once it had also passed a tie. If a page ended between the two, the next one concluded that the ties start with the source.
- **Fix:** The search always stores that row, which takes up to 5 bytes while it lasts. A token of an earlier release reads as before.
- **Test:** `TestSearchThatEndsAPageBeforeTheTiesKeepsTheirStart` and `TestEarlierSearchWithoutTheLastPassedRowIsRead`.
