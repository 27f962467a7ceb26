# Previous repeated a page without saying why

Found by an independent test of the web page. After retention had passed the position, four earlier pages showed the same 50 rows.

- **Cause:** a stored token leads to the first row that remains, and nothing compared the page with the one that was left.
- **Fix:** the notice "Earlier rows are gone" gives the number of repeated rows. It costs nothing.
- **Test:** "Previous says that earlier rows are gone…" in web/test/browser/paging.test.js.
