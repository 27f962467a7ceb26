# A tag that could not be stored looked saved

Found by an independent test of the web page. With failing writes, only a closed menu had a warning. The page also never asked the browser not to evict its store.

- **Cause:** a failed write set a flag that the rows did not show, and was never repeated.
- **Fix:** a notice and the tag editor report it, the next change repeats the write, and a sign-in no longer leaves the tab. The page asks for persistent storage, and while that is denied the editor asks to save unsaved changes.
- **Test:** "a tag that a full store refuses…" in web/test/browser/saved-work.test.js, and "a browser that may evict the store…" in web/test/unit/review-merge.test.js.
