# A replay ended before an anchor that the stored cursor had shown

- **Found by:** an independent test of the fix for shuffles. The developer found the other two triggers by varying that case.
- **How it showed:** The cursors of an unordered source held a key, and still led to the anchor. Every retry failed with `source_changed` after 12,000 arrivals
  at the head and a deleted successor, or a row that broke the order of the ids. 3,000 arrivals sufficed if the successor and a predecessor had changed.
- **Cause:** Each of these starts a replay, which ended 10,000 rows after the anchor's expected index. It also took an anchor with changed predecessors for a moved
  one, and could not go back to that index, whose rows it had dropped.
- **Fix:** `Replay.MustMeetAnchor`, which every token already stores, records that the cursor has led to the anchor. Such a replay has no bound, and nor has that for a
  duplicate candidate. If the predecessors have changed, the position moves back to the last run of 12 consumed rows before the change.
- **Cost:** If the anchor is deleted during such a replay, the source is read to its end before `source_changed`.
- **Open:** No cursor shows an anchor that was deleted, and an expired cursor shows none. For the first, let `A B` be the consumed rows. Both `A B U T` with `B` moved past `U`,
  and `A B T` with `U` inserted, give `A U B T`, and `U` must come only in the first. Without a key, the one safe way on is to read the source again, which `restart_sources` does.
  After an expiry, the bound keeps a deleted anchor from costing a read of the whole source; lifting it was not tried.
- **Test:** `TestDeletedSuccessorAfterManyArrivalsKeepsThePosition`, `TestChangeBesideTheAnchorAfterArrivalsKeepsThePosition`,
  `TestDuplicateCandidateAfterManyArrivalsKeepsThePosition`. Expected to fail: `TestLostAnchorOrCursorAfterArrivalsKeepsThePosition`.
