# A bookmark of a previous page could open at a later row

Found by the seeded browser test. The address of rows 1 to 50 opened as rows 2 to 51.

- **Cause:** a backward token that had given a whole page was stored without its mark. If it later gave a short response, the page filled forward.
- **Fix:** every backward token has the mark. An unmarked one that is stored already shows "This page has changed" in that case. It costs nothing.
- **Test:** seed 44 of web/test/browser/random-steps.test.js.
