# One caller's long queries refused the pages of all others

- **Found by:** an independent test of the bound on the pages that plan at once.
- **How it showed:** While one caller sent 300 queries of 1,500 words at a time to a node with 4 cores, the simple pages of another got 503 after 3 to 5 s. In a test, 500 bookmarks with a misspelt custodian had the same effect while one source was slow to list its custodians.
- **Cause:** All callers waited in one queue for the memory of planning. A bookmark, and a page that reads no source, also held that memory while it waited for the lists of values behind its notices.
- **Fix:** One caller gets at most half of that memory, and waits for it in a queue of its own. A page returns its part before it waits for a list. Such a bookmark is then in no account until its lease, as in 62fbb870.
- **Test:** `TestCallerWhosePagesPlanSlowlyDoesNotStopAnother`, `TestPagesThatWaitForAListOfValuesDoNotStopAnother`.
