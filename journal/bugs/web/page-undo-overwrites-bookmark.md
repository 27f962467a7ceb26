# Undo overwrote another tab's bookmark

Found by an independent test of the web page. The other tab had saved a bookmark under the deleted name.

- **Cause:** Undo and Delete acted on a name, whatever it held by then.
- **Fix:** Undo restores under a free name, and Delete refuses a bookmark that was replaced. It costs nothing.
- **Test:** "neither Undo nor Delete loses a bookmark…" in web/test/browser/paging.test.js.
