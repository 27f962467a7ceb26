# `-infinity` beside `0001-01-01` lost rows

- **Found by:** an independent test of the merge and the token at their size limits.
- **How it showed:** A PostgreSQL table with `ordered_by: id` gave 100 of 102 rows after a `start_time`. A test of recorded histories showed the same in MariaDB, with the zero date and with dates that do not exist.
- **Cause:** The connector shows both as one time, but the server sorts by the stored value. The iterator took the falling id for a cursor that leads back, and passed over those rows.
- **Fix:** For a connector that supplies its sort keys, ids do not order the ties at either limit, or in the last microsecond of a day. Its cursors and the digest prove the position there.
- **Cost:** A deletion among such ties can mark rows with `may_repeat`.
- **Test:** The tables and indexes `limits` of `TestSortKeysOfPostgreSQL` and `TestSortKeysOfOpenSearch`, and `testSortKeysOfEqualTimes` of MySQL. `CheckSortKeys` now also ends a page at every row.
