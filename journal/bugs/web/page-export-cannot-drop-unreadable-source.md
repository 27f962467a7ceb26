# The export of the page could not drop a forbidden or retired source

- **Found by:** an independent test of the web page and the clients.
- **Symptom:** Before the first checkpoint, "Drop it permanently" led to the same refusal, or was not offered.
- **Cause:** The request still named the source, which the server refuses with a query.
- **Fix:** The request leaves such a source out once the user has dropped it, and the manifest is incomplete.
- **Cost:** None.
- **Test:** web/test/servers/page.test.js: "an export names the user who has signed in through another tab, and can drop a forbidden
  source"; web/test/browser/consistency.test.js: "an export can drop a selected source that was retired before its start".
