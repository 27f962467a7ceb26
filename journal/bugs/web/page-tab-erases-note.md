# A tag in one tab erased the note of another

Found by an independent test of the web page. It happened in 5 of 14 quick switches between two tabs.

- **Cause:** a tab wrote its whole copy of the entry.
- **Fix:** a record of the log changes one tag or the note. A note names the version that was edited, so an unseen one is kept. The log has a new name, and the earlier one is still read.
- **Test:** "a tag in one tab keeps the note…" in web/test/browser/saved-work.test.js.
