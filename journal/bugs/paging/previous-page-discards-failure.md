# The previous page that reached the start discarded a failure

- **Found by:** an independent test of a cluster under faults.
- **How it showed:** One token gave two complete pages, of which one had a `previous_page_token` to an empty page.
- **Cause:** `Walk.IsAtEnd` returned false for an error.
- **Fix:** It returns the error, and the page is refused by name like any previous page.
- **Cost:** That page needs every source that may have an earlier row.
- **Test:** `TestFailureBeforeTheFirstRowRefusesThePreviousPage`
