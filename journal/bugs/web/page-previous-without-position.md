# Previous moved with no sign of its position, or repeated one page

Found by an independent test of the web page. The first happened while the server was lost, and the second after retention.

- **Cause:** a page without rows had no label, and the stored tokens of cached pages were preferred although the rows had changed.
- **Fix:** the label counts the pages from the last known row, and a changed page goes back by the server's token.
- **Test:** "Previous says how far…" and "after retention…" in web/test/browser/statements.test.js.
