# Open: a needless mark in a source with pages of one row

- **Found by:** two new seeds of `TestChangesBeforeMostRequests`. It was not shown on a real node.
- **How it showed:** The source changed before most requests, and a row whose ties had not changed came with `may_repeat`. No row was lost.
- **Cause:** Not found.
- **Fix:** None was tried.
- **Test:** `TestOnlyChangedTiesOfASourceWithPagesOfOneRowAreMarked` is expected to fail.
