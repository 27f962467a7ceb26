# A merge brought back a removed tag

Found by an independent test of the web page. A withdrawn row had its tag again after an exchange of files, with no conflict.

- **Cause:** an entry without tags never conflicted, a line without revisions had no ancestry, and edits of the note pushed the shared revision out of a list of 50.
- **Fix:** the merge is [a join of registers](../../decisions/review-merge.md). A line has `history` in place of `revisions`, and is longer.
- **Test:** "a removed tag stays removed…" and "random edits, reloads and exchanges…" in web/test/unit/review-merge.test.js.
