# An insertion before a deleted anchor and successor left repeats unmarked

- **Found by:** an independent test of unordered sources, with random changes between two pages.
- **How it showed:** In a source with ordered ids, the anchor and its successor were deleted, and 150 rows were inserted 39 rows before the position. 38 rows came again without `may_repeat`.
- **Cause:** The position moved back before the insertion, whose length only the successor showed. The new rows used up the marks.
- **First attempt:** Marks that reach past the last run of 12 consumed rows in the window exceeded the bound of `TestHashCollisionWithASuccessorThatFollowsItsAnchorIsIgnored`.
- **Fix:** The marks grow only by the distance that lost rows have shifted. A run of 6 of their fingerprints shows it, or the predecessor's hash. That also applies
  if the first inserted row has the predecessor's fingerprint, where not even the successor was consulted.
- **Cost:** The inserted rows have the mark too.
- **Open:** Fewer than 6 consumed rows after the insertion, without the predecessor. The token has 4 bits of each, so two of them match 1 pair of unread rows in 256. A history in which
  they were deleted and such a pair follows gives the same token and the same replies. Nor are rows seen that lie over 1,000 rows or 32 replies further on.
  Marking those takes marks on all remaining rows after every deletion across the position.
- **Test:** `TestInsertionBeforeADeletedAnchorAndSuccessorLeavesNoRepeatUnmarked`. Expected to fail: `TestFewConsumedRowsBetweenAnInsertionAndADeletionAreMarked`.
