# Previous stopped working on a page that was read again

Found by running the browser tests with random delays of IndexedDB.

- **Cause:** the lookup of the previous token discarded its result if the current screen was another object by then. A revalidation replaces that object, so Previous waited for the lookup forever.
- **Fix:** a counter identifies the lookup. It costs nothing.
- **Test:** "Previous works on a cached page that was read again…" in web/test/browser/slow-storage.test.js.
