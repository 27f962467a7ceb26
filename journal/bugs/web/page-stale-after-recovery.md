# A page said that it could not be read again, although every source answered

Found by running the browser tests with random delays of responses.

- **Cause:** a revalidation copied the earlier outages when it started. If the cached page then learned of the recovery, the copy looked like a new outage.
- **Fix:** the copy follows the cached page. It costs nothing.
- **Test:** "a revalidation succeeds if an earlier outage is found to be over…" in web/test/unit/pager.test.js.
