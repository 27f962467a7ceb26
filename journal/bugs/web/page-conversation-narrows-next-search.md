# A conversation narrowed the next search

Found by an independent test of the web page. The next search for a person had 36 rows instead of 41.

- **Cause:** the conversation selected the sources with the field `thread`, and the form kept them.
- **Fix:** it searches all sources, and the server leaves out the others. The guide to a matter no longer says that the demo has conversations.
- **Test:** "a conversation leaves no source out…" in web/test/browser/statements.test.js.
