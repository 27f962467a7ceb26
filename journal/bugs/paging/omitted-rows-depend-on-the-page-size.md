# The order and marks of rows that exact ranges omit depended on the page size

- **Found by:** the tester of the paging core, as marks that differed between pages and an export; repeated on a node by an independent tester.
- **How it showed:** Of 300 rows, 5 had the time `n/a`. Pages of 3 marked 3 rows, and pages of 50 marked 5. No row was lost, no repeat lacked the mark, and the source was listed as unverified.
- **Cause:** A reply without a range holds such a row among the others, and the filter of the tail selects it at the end. The page size decides which replies have a range.
- **Fix:** If such a reply has a row with an inferred key, and the filter of the tail selects some row, the reader opens a range in its place. The rows then come once, at the end, without a mark.
  The first range starts at the earliest time and not at the first row, so that a row which arrives before that one is still ahead.
  There was a second cause, which showed behind a gateway: a row with `n/a` in the tail itself counted as one that came among the others, so every later batch of the tail was marked. It no longer counts.
- **Cost:** Up to five more requests for such a source. In an open search that has consumed none of these rows, they now come at the end at every page size. One that has consumed some goes on as before.
- **Tests:** `TestRowsThatExactRangesOmitKeepTheirOrderAtEveryPageSize`, `TestRandomRowsThatExactRangesOmitComeOnceInOneOrder`, `TestRandomDeletionsLoseNoRowThatExactRangesOmit`,
  `TestRowArrivesBeforeAnUnreadSourceWhoseRangesOmitRows`.
