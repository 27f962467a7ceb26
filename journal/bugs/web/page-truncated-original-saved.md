# The browser saved a truncated original

Found by checking the web page for the faults of the command's export. Behind a proxy that hides the truncation, Chromium saved the part as the whole file.

- **Cause:** Chromium does not require the trailer of gzip, which is the node's only sign of the end on such a path.
- **Fix:** an original of unknown length is read twice, and saved only if both lengths agree. That doubles its transfer and its audit entries. Two truncations at the same byte still go unnoticed.
- **Test:** "an original whose truncation a proxy has hidden is not saved" in web/test/browser/outages.test.js.
