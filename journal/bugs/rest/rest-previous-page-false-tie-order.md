# Previous gave other rows of a REST keyset whose replies contradicted `orders_ties_by_id`

- **Found:** An independent test of the reader of one source.
- **Cause:** Only the reader of cursors compared the ids of ties.
- **Fix:** New searches use that reader, and the keyset iterator calls the same check for stored ones.
- **Test:** `TestFalseOrderOfTiesGivesNoPreviousPage`.
