# A browser test compared the times of two counts

- **Found by:** a run of the browser tests on a busy machine.
- **How it showed:** The saved table of a term report differed from that of the command by one second in `counted_at`.
- **Fix:** `web/test/browser/matter.test.js` requires a time in both, and compares the rest.
