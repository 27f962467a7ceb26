# A recovered source stayed listed as unavailable

Found by an independent test of the web page. 14 pages after its recovery the page said "59 of 60 sources searched".

- **Cause:** recovery was inferred from consumed rows. In a time order, a source whose next match is far ahead answers and consumes none.
- **Fix:** in a time order, a row that is not late proves that every source has answered unless the page names it. It costs nothing.
- **Test:** "an outage ends when its source answers…" in web/test/browser/paging.test.js.
