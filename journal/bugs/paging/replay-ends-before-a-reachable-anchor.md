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
- **Failed attempts:**
  - No bound for a replay by opaque cursors. The case of the expired cursor passed. But a bulk edit that moves the consumed rows and the successor past 12,000 unread ones gives
    the same replies, and the walk then lost all 12,000 where it had been refused. `TestDistantMoveOfAllConsumedRowsAfterAnExpiryIsRefused` keeps that refusal.
  - In addition, accepting a run of predecessors at any distance. The case of the deleted anchor passed. It is the ambiguity above, and `TestConsumedRowsThatMoveBeforeManyOthersAreNoLoop` failed.
  - Restarting the source with marks in place of the refusal. No row is lost, but the position is: every consumed row comes again without the user's consent, and an export's
    manifest names no restart. `TestLostPositionOfAnUnorderedSourceIsRestarted` failed.
- **Test:** `TestDeletedSuccessorAfterManyArrivalsKeepsThePosition`, `TestChangeBesideTheAnchorAfterArrivalsKeepsThePosition`,
  `TestDuplicateCandidateAfterManyArrivalsKeepsThePosition`. Expected to fail: `TestLostAnchorOrCursorAfterArrivalsKeepsThePosition`.
