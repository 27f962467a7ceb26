# Back after Sign out showed the rows

- **Found by:** an independent test of the web page and the clients.
- **Symptom:** After Sign out, Back showed the last page of rows without a session.
- **Cause:** Chromium restored the page from its back/forward cache. Playwright disables that cache, so no test saw it.
- **Fix:** A page with a sign-in hides itself when it is left. When it is restored, it shows itself only if the session has the same user,
  and otherwise reloads.
- **Cost:** One request when the page is restored.
- **Test:** web/test/servers/page.test.js: "a page from the back/forward cache shows its rows only to the user who left it".
