# Pages changed without a notice after Previous and Next

Found by an independent test of the web page. Rows of a recovered source moved onto pages that had been read, and were never shown. A reload also removed the notice of a change.

- **Cause:** what was read was remembered by token, and a Previous from the server leads to new tokens. The changed range was only in memory.
- **Fix:** session storage holds a hash of each row's id by its offset in the walk, about 1 kB a page. The address holds the changed range.
- **Test:** "pages that were read during an outage…" and "a deletion on a page that was read…" in web/test/browser/paging.test.js.
