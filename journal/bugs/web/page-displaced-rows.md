# Displaced rows came again without a mark

Found while fixing the page's change notice. A recovered source pushed rows from a page that was read onto an unread one, which had no notice.

- **Cause:** only the offsets that were read were compared.
- **Fix:** the tab stores the hash and the offset of each displaced row, and a later page marks it "May repeat". That takes about 25 bytes of session storage a row.
- **Test:** "an unread page marks the rows…" in web/test/browser/changed-rows.test.js.
