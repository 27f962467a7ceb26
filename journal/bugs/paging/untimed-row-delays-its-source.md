# One row without a time moved the later rows of its source to the end

- **Found by:** an independent test of the reader of one source.
- **How it showed:** 989 of 1,000 rows came after all other sources, marked `late`. An insertion among the leading rows of a keyset did the same.
- **Cause:** The match, the merge and two iterators each had a rule for the key of such a row, and all took it for the start of a tail.
- **Fix:** `iterator/untimed_rows.go` decides it, and the merge uses that key. The row stays where it stands, marked `late`, if one with a time follows within 1,000 rows or 10 replies. A walk of format 6 does not look ahead, and so keeps its order.
- **Cost:** A source without `null_keys` reads up to that many rows once more where its tail starts. A longer run in the middle still delays the rows after it.
- **Test:** `TestRowsWithoutATimeHaveOneOrderAtEveryPageSize` and `TestInsertedLeadingRowDoesNotDelayAKeysetSource`.
