# The list of new rows was lost on a reload

Found by an independent test of the web page. A check listed 20 rows, and after a reload the next one said "No new rows".

- **Cause:** rows entered the ledger when they were drawn, and the end of a check deleted its log.
- **Fix:** a page of the list enters the ledger when the user leaves it, and the log stays until then. Showing the list again reads the search from its first unread row.
- **Test:** "the list of new rows outlasts a reload…" in web/test/browser/saved-work.test.js.
