# A cycle into leading rows without a time ended a walk

- **Found by:** an independent test of the paging core.
- **How it showed:** In `oldest`, a cursor led back to the rows without a time that start a source. 25 of them came again without the mark. After the source was repaired, the walk ended as complete without 40 of its 120 rows.
- **Cause:** A reply that had no time, after one that had, was taken for the end of the stream. The position then stood after every time.
- **Fix:** The reader seeks the first row of such a reply among the leading rows. If it is there, the reply counts as one that leads back. A probe also stops with `cursor_loop` when a cursor recurs; it had gone round for up to 1,000 replies.
- **Cost:** With opaque cursors, a read of the leading rows, or one request if there are none. It applies to a reply that follows a time, starts without one and holds no later one.
- **Test:** `TestCycleAcrossRowsWithoutATimeRepeatsAndLosesNoRow`.
