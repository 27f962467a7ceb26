# A quick reload lost the way back in the mixed order

Found by running the browser tests with random delays of IndexedDB. After Next and a reload, Previous said "The previous page is not known".

- **Cause:** an unload aborts the writes that IndexedDB has not committed.
- **Fix:** on `pagehide` the page puts those writes into session storage, and the next page load repeats them. A tab that is closed at that moment still loses them.
- **Test:** "Previous leads back in the mixed order after a reload…" in web/test/browser/slow-storage.test.js.
