# A cycle before the position was taken for a deleted anchor

- **Found by:** the engine's fuzzers.
- **How it showed:** Seed 74000141 of `TestRandomCycleRepeatsNoRow` repeated a row, with the mark.
- **Cause:** The replay could not reach the anchor, so the position moved back to its predecessors.
- **Fix:** It does not if consumed rows follow them.
- **Longer cycles:** The history does not hold their rows. If the predecessors end where a reply does, the reader asks for the rows across that join in one
  reply, and reports a loop if they differ. With fixed pages it looks for a cycle in up to 128 replies; a longer one still gives marked repeats.
- **Cost:** Two requests after such a deletion, or up to 128 with fixed pages.
- **Test:** that seed, `TestLongCycleBeforeThePositionRepeatsNoRow` and `TestRandomLongCycleBeforeThePositionRepeatsNoRow`.
  `TestCycleOfManyFixedPagesBeforeThePositionRepeatsNoRow` is expected to fail.
