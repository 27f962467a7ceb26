# Previous repeated and hid rows

Found by an independent test of the web page. A previous page that needed several responses showed 16 of its 50 rows, repeated, and a click opened another record.

- **Cause:** earlier rows are put at the front of the screen's array, and the list only appended elements.
- **Fix:** the list replaces each element whose rows differ, and the selection follows its row. A partial backward page has no digest. It costs nothing.
- **Test:** "a previous page of several responses…" in web/test/browser/paging.test.js, and web/test/browser/random-steps.test.js.
