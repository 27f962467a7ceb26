# A bookmark hid a row without a time that arrived at the end

- **Found by:** an independent test of the paging core.
- **How it showed:** The page ended without the row, which another page size showed.
- **Cause:** The row list recorded that the source has no such rows.
- **Fix:** It records what the page's token knew.
- **Cost:** One request for each source that ended on the page.
- **Test:** `TestBookmarkShowsARowWithoutATimeThatArrivesAtTheEnd`
