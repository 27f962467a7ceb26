# A drop on the last page was forgotten

Found by an independent test of the web page. A reload, or Previous and Next, asked for the drop again.

- **Cause:** the drop came after the page's first row, so neither its bookmark nor the token before it held the drop.
- **Fix:** the address and session storage hold the drop, and the page repeats it. It costs nothing.
- **Test:** "a drop on the last page survives…" in web/test/browser/paging.test.js.
