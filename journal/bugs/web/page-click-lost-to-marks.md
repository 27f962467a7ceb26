# A click on a row was lost if the marks arrived during it

Found while tracing a browser test that failed under random delays.

- **Cause:** the query's terms come in their own response, and the list replaced all its elements to mark them.
- **Fix:** only the text within the elements is replaced. It costs nothing.
- **Test:** "a click opens its row although the marks arrive…" in web/test/browser/review.test.js.
