# A truncated sort key lost and repeated rows

- **Found by:** an independent test of the connectors on real servers.
- **How it showed:** With ids that differ only in case under `uca1400_as_cs`, or only after 256 characters, up to 298 of 400 rows were missing, with no sign.
- **Cause:** A sort without an index compares `max_sort_length` bytes of the weights, and the cursor the whole id. MariaDB pads each level of the weights to the declared length of the column.
- **Fix:** The session raises `max_sort_length` to what the longest indexable column needs. No value helped with `TINYTEXT` or `LONGTEXT`, so a column that no index can order sorts by
  its first characters, more than a cursor holds. The weights of each reply go to `keyset.Page`, which refuses a disorder. They are not compared where padding could decide.
- **Cost:** A sort may use 4 MiB. Sorting 10,000 ids of `varchar(768)` in a collation of three levels took 0.08 s instead of 0.02 s.
- **Test:** `TestMariaDB/TruncatedSorts`, `DisorderIsRefused` and `Collations`, also on MySQL 9.
