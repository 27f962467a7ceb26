# A cycle before the position was taken for a deleted anchor

- **Found by:** the engine's fuzzers.
- **How it showed:** Seed 74000141 of `TestRandomCycleRepeatsNoRow` repeated a row, with the mark.
- **Cause:** The replay could not reach the anchor, so the position moved back to its predecessors.
- **Fix:** It does not if consumed rows follow them.
- **Test:** that seed. `TestLongCycleBeforeThePositionRepeatsNoRow` is expected to fail: the history does not hold the rows of a longer cycle. That affected 2 of 5,000 seeds that allow such cycles.
