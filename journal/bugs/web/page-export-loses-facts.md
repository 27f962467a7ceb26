# The browser's export claimed to be complete, and lost a value

Found by checking the web page for the faults of the command's export. A dropped source of which the token held only a hash left `complete: true`. A CSV kept only the last of two members with one name.

- **Cause:** the hash matched no selected name, so the source counted as not selected. The members were kept in a map.
- **Fix:** a hash always counts as selected, and gets its name if only one fits. Earlier values go into `other_fields`. It costs nothing.
- **Test:** "a dropped source of which the token holds only a hash…" and "the CSV export of * equals that of the command line" in web/test/browser/export.test.js.
