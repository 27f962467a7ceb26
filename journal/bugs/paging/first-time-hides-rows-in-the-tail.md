# The first time of a source hid the rest of its rows

- **Found by:** an independent tester of the paging core, in random short walks; repeated on a node.
- **How it showed:** In `newest`, a walk stood among the rows of a `native` source with inexact ranges, of which none had a time. A row with a time arrived, which the source sorts after them.
  The walk gave 4 of the 6 rows, and no sign.
- **Cause:** The consumed rows became leading ties of that time, and the reader went on with a range, which omits every row without one.
- **Fix:** If the walk has consumed only such rows, the source is then read without ranges.
- **Cost:** The rest of that source follows its cursors, and it can be listed as unverified.
- **Test:** `TestFirstTimeOfASourceHidesNoRowThatTheWalkHasReached`.
