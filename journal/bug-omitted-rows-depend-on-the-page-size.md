# The order and marks of rows that exact ranges omit depend on the page size (open)

- **Found by:** the tester of the paging core, as marks that differed between pages and an export; repeated on a node by an independent tester.
- **How it showed:** Of 300 rows, 5 had the time `n/a`. Pages of 3 marked 3 rows, and pages of 50 marked 5. No row was lost, no repeat lacked the mark, and the source was listed as unverified.
- **Cause:** A reply without a range holds such a row among the others, and the filter of the tail selects it at the end. The page size decides which replies have a range.
- **Fix:** None was tried. One order for all page sizes would have to drop these rows from replies without a range, which changes the order of open searches.
- **Test:** `TestRowsThatExactRangesOmitKeepTheirOrderAtEveryPageSize` is expected to fail.
