# The query of the rows was hidden or cut while the box had another

Found by an independent test of the web page.

- **Cause:** the line was part of the list, which an open row replaces in a narrow window, and an accepted suggestion was no input.
- **Fix:** it is above both panes, has a tooltip, and follows suggestions.
- **Test:** "the query of the rows is stated whole…" in web/test/browser/statements.test.js.
