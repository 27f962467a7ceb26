# A changed successor made a replay distrust a valid cursor

- **Found by:** an independent test of the fix for shuffles, which compared its pages with those of the code before it. No release has this bug.
- **How it showed:** The opaque cursors of an unordered source held a key. One edit moved the first unread row to the head, and all 3,000 consumed rows
  came again, marked. If that row was deleted, the anchor edited and any row added at the head, every retry failed with `source_changed`.
- **Cause:** A changed successor starts a replay, which looks for a shuffle. The replay did not know that the stored cursor still led to the anchor. So it
  took the anchor's new index for a move, if the successor came earlier or the anchor had other content.
- **Fix:** Before that replay, the position stores the anchor's content, and counts a successor that the reply lacks as deleted. The rows before the anchor decide.
- **Cost:** None measured: 4,000 seeds of shuffles that leave the anchor at its index gave the same number of failures with and without the fix.
- **Many arrivals:** see journal/bugs/paging/replay-ends-before-a-reachable-anchor.md.
- **Open:** If fewer than 12 consumed rows remain and a new one
  precedes them, the replay marks all rows, as it does with offsets.
- **Test:** `TestCursorThatLeadsToTheAnchorSurvivesAChangedSuccessor`.
  `TestMovedSuccessorBesideADeletionMarksFewRows` is expected to fail (journal/bugs/paging/one-change-marks-all-remaining-rows.md): a successor that moves to the head beside a deletion marks all remaining rows.
