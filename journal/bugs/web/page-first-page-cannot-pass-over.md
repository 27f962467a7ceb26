# A first page that Previous had reached could not continue without a source

Found while fixing the page's change notice. During an outage that page did not offer "Continue without it".

- **Cause:** its token reads backward, which cannot pass over a source, and no earlier page exists whose next token could replace it.
- **Fix:** the address marks such a page with `first=true`. "Continue without it" runs the query again there, and the rows are still compared with those that were read. The count starts again.
- **Test:** "a first page that Previous has reached can continue…" in web/test/browser/changed-rows.test.js.
