# Hidden rows made a declared result cap look like the end

- **Found by:** an independent test of the fixes to REST ranges.
- **How it showed:** An API with `max_results: 100` hid rows after it had applied the limit. A time order over its unchanged list ended at the 100th row with no sign. 0.7.0 delivered that list whole.
- **Cause:** The offset of a reply plus its rows stayed below the cap, so neither the cap nor the probe for a later row applied. Where that probe did run, a deletion during it discarded the row that it had found.
- **Fix:** A list that ends within one limit of the declared cap is probed in the opposite order. After several replies, a row beyond its end then needs no confirmation. A range continues from its last time, and any other list is refused.
- **Cost:** One more request for such a list. An arrival between its last reply and the probe can refuse a page, whose token continues.
- **What remains:** A list without a time order cannot be probed. Nor is one probed whose last reply is empty because a run of hidden rows reaches the cap.
- **Tests:** `TestHiddenRowsBeforeADeclaredResultCapEndNoRange` and `TestDeletionDuringItsProbeHidesNoDeclaredResultCap`. `TestHiddenRowBeforeADeclaredResultCapEndsNoOffsetList` and `TestRunOfHiddenRowsUpToADeclaredResultCapEndsNoRange` are expected to fail.
