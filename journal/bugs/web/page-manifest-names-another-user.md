# The manifest of the page named another user

- **Found by:** an independent test of the web page and the clients.
- **Symptom:** After a second user had signed in through another tab, `run_by` named the first.
- **Cause:** The page used the session from the time at which it was loaded.
- **Fix:** The export asks for the session before each stream, and lists each user with `after_row`.
- **Cost:** One request for each stream.
- **Test:** web/test/servers/page.test.js: "an export names the user who has signed in through another tab, and can drop a forbidden
  source".
