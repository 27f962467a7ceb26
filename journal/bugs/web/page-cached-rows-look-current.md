# Cached pages passed for current ones

Found by a review of the documented limits. Next and Previous showed rows that were up to 10 minutes old, deleted ones included, with no mark.

- **Cause:** a prefetched or visited page was never requested again.
- **Fix:** the cached rows are shown while the page is requested again, and the answer replaces them. If that fails or takes over a second, a notice gives their time. A page that the user stops at costs its requests twice, and a partly prefetched page is discarded.
- **Test:** "Next does not leave a prefetched row on screen…" in web/test/browser/live-scenarios.js, also on IMAP and PostgreSQL, and "cached rows that cannot be read again are marked" in web/test/browser/paging.test.js.

Deletions can still hide arrivals from the comparison with the count. If one row behind the position is replaced by another of the same
source and month, every later page and the count are the same as without a change. So every bookmark and every last page that a token
leads to has the reminder to search again, whatever the count says.
