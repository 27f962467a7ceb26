# A term report counted within the term that was clicked last

Found by an independent test of the web page. A repeated term also had no unique rows.

- **Cause:** the scope was always the search of the form, which a click replaces.
- **Fix:** the report keeps its scope until the form changes again, and the page sends a repeated line once.
- **Test:** "a term report keeps its scope…" in web/test/browser/statements.test.js.
