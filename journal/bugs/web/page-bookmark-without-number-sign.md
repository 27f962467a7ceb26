# A bookmark whose `#` was escaped or replaced did not open

Found by an independent test of the web page. A cut one was explained in the API's terms.

- **Cause:** the rest of the address became a path or a query string.
- **Fix:** the node redirects both to the fragment, and a cut token gets the text of a damaged address.
- **Test:** "a bookmark opens although…" in web/test/browser/statements.test.js.
