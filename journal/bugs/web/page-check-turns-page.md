# The end of a check turned the page of new rows

Found by an independent test of the operator's tools. The 50 rows that it replaced counted as seen.

- **Cause:** opening the list did not cancel the request to open it at the end.
- **Fix:** every move cancels it.
- **Test:** "the end of a check turns no page…" in web/test/unit/check.test.js.
