# The oldest or the newest row just before a result cap hid that cap

- **Found by:** an independent test of clients and connectors.
- **How it showed:** With `cursor` paging in `interleave`, a walk ended after 100 of 137 rows, and was not refused.
- **Cause:** Either of those rows in the last two replies counted as proof of the end, even in a list that is not sorted by time.
  So did both of them in an only reply.
- **Fix:** The row counts only if those replies approximately follow the order that it ends. Otherwise the list is tested like any ranked one.
- **Cost:** Such a list takes one more request, or a second pass if its cursors hold no offsets.
- **Test:** `TestExtremeTimeJustBeforeAResultCapDoesNotHideIt`, `TestBothExtremeTimesInAnOnlyReplyDoNotHideAResultCap`.
