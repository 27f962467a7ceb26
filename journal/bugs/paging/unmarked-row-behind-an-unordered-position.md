# An unordered source gave an unmarked row behind its position

- **Found by:** 1 of 160 runs of `workloads/live.yaml`, in `TestNoPromiseBreaksOnSixtyLiveSourcesWhileNodesFail`.
- **Symptom:** With `custodian:bob`, the descending source `documents-11` repeated consumed rows without `may_repeat`, where index 3796 was next.
- **Cause:** A deletion and a shift started a replay. It met an earlier row with the 16 hash bits of the successor, and moved the position
  back there. The marks ended near the expected index of the anchor, which omits the rows that arrived on earlier pages. An edit that moved
  the true successor to the head of the source left as few marks. No release has this bug: it came with the search for the successor.
- **Fix:** A successor that is seen after its shifted anchor gets 32 bits before the replay. A move back to a successor marks 1,000 more rows
  if the anchor is not in sight.
- **Cost:** Up to 1,000 new rows have `may_repeat` after such a move. More than 1,000 earlier arrivals can still outlast the marks, as in
  [an edit around a deleted anchor](edit-around-a-deleted-anchor.md).
- **Test:** `TestHashCollisionWithASuccessorThatFollowsItsAnchorIsIgnored`, `TestRepeatsAfterAnEditedSuccessorAreMarkedDespiteEarlierArrivals`.
