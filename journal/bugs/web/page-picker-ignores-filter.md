# The source picker ignored its filter on Enter, and discarded ticks

Found by an independent test of the web page.

- **Cause:** Enter applied the hidden ticks too, and every way to close the picker was a cancellation.
- **Fix:** Enter takes the sources that the filter shows, unless the user has ticked some. Only Escape discards ticks.
- **Test:** "the source picker takes the filtered sources…" in web/test/browser/statements.test.js.
