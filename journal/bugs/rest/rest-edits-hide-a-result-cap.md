# Edited rows passed for arrivals, and hid a result cap

- **Found:** An independent test of the fix for [a live list](rest-live-list-refused-at-its-end.md). A list with the last edit first, a total of 1,020 and an undeclared cap of 1,000
  ended without its last 20 rows, as unverified. Earlier releases refuse it.
- **Cause:** Consumed rows that moved before the first one of the pass were counted a second time.
- **Fix:** At a multiple of 50 rows, the last reply must also be shorter when it is read again. Otherwise the second pass decides. Counts cannot tell edits from arrivals with retention, so this does not cover a cap of another size.
- **Cost:** One live list in 50 gets one more request. If no row is deleted just then, it is counted again, and can be refused as in earlier releases.
- **Test:** `TestEditsOfConsumedRowsHideNoResultCap`, `TestListWithRetentionEndsAtARoundCountWithoutARecount`, and the expected failure `TestEditsOfConsumedRowsHideNoUnusualResultCap`.
