# An open tab showed one user's tags and notes to the next

Found by an independent test of the page's fixes. After another user had signed in through a second tab, the first tab also wrote that user's tags and rows into the earlier user's stores.

- **Cause:** the tab asked for the owner of the tags only when it loaded.
- **Fix:** it asks with each search and, with sign-in, whenever it gets the focus, which costs one request for the session.
- **Test:** "…a tab has the tags and the ledger of the user who has signed in through another" in web/test/browser/saved-work.test.js.
