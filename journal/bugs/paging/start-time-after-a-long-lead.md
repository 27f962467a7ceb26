# A walk from a start time ended with the rows that lead its source

- **Found by:** an independent test of the fixes to the reader.
- **How it showed:** A REST source began the order `oldest` with 1,300 rows without a time. A walk from a `start_time` delivered most of them after its last row.
  With cursors or page numbers it then failed with `cursor_loop`. With 900 such rows it was correct.
- **Cause:** After 1,000 rows, `isValueAhead` sought a time only from the position on. It found none, and took the leading rows for the tail.
- **Fix:** For rows that start the stream it also reads the first row of the opposite order, and then that of a range from an early year.
- **Cost:** Up to two more requests for each such probe.
- **Tests:** `TestLeadingRowsThatRangesOmitDoNotEndAWalkFromAStartTime`, `TestLeadingRowsWithoutATimeDoNotEndAWalkFromAStartTime`
