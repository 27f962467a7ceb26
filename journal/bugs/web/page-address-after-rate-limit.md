# The address stayed at an earlier page

- **Found by:** an independent test of the web page and the clients.
- **Symptom:** After `j` was held through four pages with a row open, the address opened the page before the one on screen, however long the
  user waited.
- **Cause:** Chromium ignores the history updates above 200 in 10 s. Playwright disables that limit, so no test saw it.
- **Fix:** An update that had no effect is retried, unless the user has moved to another history entry.
- **Cost:** The address lags until the browser accepts updates again, for at most 10 s.
- **Test:** web/test/browser/consistency.test.js: "the address follows the page after the browser has ignored history updates".
