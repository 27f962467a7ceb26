# A row of two copies showed a tag that only one had

Found by an independent test of the web page. A production then lacked the other copy.

- **Cause:** the list showed the union of the tags.
- **Fix:** it says how many copies have the tag.
- **Test:** "a row of two copies…" in web/test/browser/saved-work.test.js.
