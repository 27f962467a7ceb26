# Two replays of an unordered source alternated without an end

- **Found by:** `TestLiveSources` on a new seed.
- **How it showed:** Earlier rows were deleted, and an edit had put consumed rows directly after the anchor. Every later page was empty, with `stop_reason`
  `recovering`, although the source no longer changed.
- **Cause:** The first of those rows was a duplicate candidate. The replay that checked it rejected the anchor, since that lay before its expected index and
  preceded consumed rows. A replay without the candidate followed. Its replies ended elsewhere, so it accepted the anchor before it had read enough of those
  rows, and raised the same candidate.
- **Open, after an attempt that was undone:** The replay that checks a candidate accepted an earlier anchor that this candidate follows, and marked all remaining
  rows. That ended this walk, but the walk of a cycle in `TestCycleOfAnOrderlessSourceAmongSixtyRepeatsRowsUntilTheGuard` then never ended.
- **Test:** `TestWalkEndsAfterEditedRowsFollowAnEarlierAnchor` is expected to fail.
