# A cycle out of trailing rows without a time repeated rows

- **Found by:** an independent test of the paging core.
- **How it showed:** In `newest`, a cursor led from the rows without a time back to a row with one. Rows came again before `cursor_loop`, some without the mark. 311a144 refused the one such cycle that was tried on it.
- **Cause:** A time after rows without one shows that those do not end the stream. A time that was equal to the last consumed one counted too, although a cycle gives the same reply.
- **Fix:** The reader reads on up to the next later time. If the rows without a time come again before it, the cursor has led back.
- **Cost:** With opaque cursors, a read of the rest of a run of ties when a reply ends with an omitted time inside it. That is at most 1,000 rows, or 3,000 if the ties have no order.
- **Test:** `TestCycleAcrossRowsWithoutATimeRepeatsAndLosesNoRow`.
