# REST paging by time skipped half of the ties that were inserted ahead

- **Found:** An independent test of the reader of one source: 14 of 20 inserted rows came.
- **Cause:** The set of consumed ties holds a new row by chance.
- **Fix:** With `orders_ties_by_id` the engine compares the ids. Otherwise the cursor counts its members, and if there are more, those after the last consumed row
  come with `may_repeat`.
- **Test:** `TestTiesInsertedAheadOfThePositionAreDelivered`.

Without the declaration, an inserted tie can still be missed if a consumed one is deleted at the same time, or if the last row of a long run was consumed.
Marking every member after the last consumed row would repeat rows on each page of an API that reorders its ties. `TestTieInsertedWhileAConsumedOneIsDeletedIsDelivered` is
expected to fail.
