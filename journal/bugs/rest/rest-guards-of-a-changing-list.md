# Changing rows hid a result cap or a false `pushdown` declaration

- **Found:** An independent test of the REST guards on APIs whose rows change between requests. Walks that are refused on static rows ended at a cap of 300 of over 520 rows.
- **Cause:** After the second pass, the row that it lacked had to be the last row still. One arrival made it the last but one, and the end of the list was accepted.
- **Fix:** That row may be anywhere in the first reply of the opposite order.
- **Cost:** One request, if a pass lacks the row and the last row has changed.
- **Test:** `TestResultCapIsRefusedWhileRowsArriveBeyondIt`, `TestArrivalsAreNoResultCapOrFalsePushdown`.

## Lists that shift
Both guards accepted a list whose pass repeated a row, as offsets do after an arrival in `newest`, and lost a sought row that had left the first reply.
A pass accepts a reply that starts with the end of the previous one, if the list then starts with a new row. A sought row is confirmed in up to 8 replies, and a
sampled row that has changed no longer excuses the others. That costs requests only after a pass has lacked a row.
Tests: `TestResultCapIsRefusedWhileItsListShifts`, `TestFalsePushdownIsRefusedWhileItsListShifts`, `TestResultCapIsRefusedAfterAFullReplyOfArrivals`.

Some bound must remain: if more rows arrive between two requests than a reply holds, no walk by offsets reaches the sought row again, and it looks deleted.
