# The error of a pasted column always named line 1

Found by pasting a column that ends with "n/a" into the web page.

- **Cause:** the query box holds line breaks as tabs, and the parser counts only line feeds.
- **Fix:** each line break becomes one tab, and the page counts the tabs before the fault. It costs nothing.
- **Test:** "the error of a pasted column has the number of the line at fault" in web/test/browser/input.test.js.
