# The page promised later rows of a source whose position was lost

Found by an independent test of the web page.

- **Cause:** a lost position was treated as an outage.
- **Fix:** such a source can be read again or dropped, and is no longer offered for passing over. The notice says that every failing source is passed over.
- **Test:** "a source whose position is lost…" in web/test/browser/statements.test.js.
