# The page looked idle while Previous waited for IndexedDB

Found by CI, where "the address of a page that Previous has reached can continue without a source" timed out. It also failed in two of two runs on 8 busy cores.

- **Cause:** Previous waits until IndexedDB has said whether it knows the previous page. The page showed its loading bar only for requests, so a user saw no reaction.
  The test took the move for finished, started the outage, and copied the address of the wrong page or of one that still read backward. Every test that presses Previous after a page load had that race.
- **Fix:** the page counts as loading while a move is pending. It costs nothing.
- **Test:** "the page is marked as loading while Previous waits for IndexedDB" in web/test/browser/slow-storage.test.js.
