# Changing rows hid a result cap or a false `pushdown` declaration

- **Found:** An independent test of the REST guards on APIs whose rows change between requests. Walks that are refused on static rows ended at a cap of 300 of over 520 rows.
- **Cause:** After the second pass, the row that it lacked had to be the last row still. One arrival made it the last but one, and the end of the list was accepted.
- **Fix:** That row may be anywhere in the first reply of the opposite order.
- **Cost:** One request, if a pass lacks the row and the last row has changed.
- **Test:** `TestResultCapIsRefusedWhileRowsArriveBeyondIt`, `TestArrivalsAreNoResultCapOrFalsePushdown`.

## Still open
Both guards accept a list whose pass repeats a row, as offsets do after an arrival in `newest`. The cap guard also accepts two passes of different lengths, and a
last row that was deleted. The pushdown guard accepts a sample that one of the sought rows has left. These conditions keep a healthy list that shifts from being refused,
and no replacement was tried. `TestResultCapIsRefusedWhileItsListShifts` and `TestFalsePushdownIsRefusedWhileItsListShifts` are expected to fail.

The fix does not cover a full reply of arrivals during one pass: `TestResultCapIsRefusedAfterAFullReplyOfArrivals` is expected to fail.
