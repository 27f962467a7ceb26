# An insertion before a deleted anchor and successor left repeats unmarked

- **Found by:** an independent test of unordered sources, with random changes between two pages.
- **How it showed:** In a source with ordered ids, the anchor and its successor were deleted, and 150 rows were inserted 39 rows before the position. 38 rows came again without `may_repeat`.
- **Cause:** The position moved back before the insertion, whose length only the successor showed. The new rows used up the marks.
- **Open:** Marks that reach past the last run of 12 consumed rows in the window fixed this case. They exceeded the bound of `TestHashCollisionWithASuccessorThatFollowsItsAnchorIsIgnored`, so that change was undone.
- **Test:** `TestInsertionBeforeADeletedAnchorAndSuccessorLeavesNoRepeatUnmarked` is expected to fail.
