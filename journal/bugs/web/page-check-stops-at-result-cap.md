# A check called a source checked although its second walk had stopped at a result cap

Found by a test of the command's catch-up, which has the same rules. Rows without a time at the other end were missed.

- **Cause:** the second walk read only oldest first.
- **Fix:** a source that is capped, or gives fewer rows than in the first walk, is read once more, newest first. Only such a source pays for that.
- **Test:** "a source whose second walk is short or capped…" in web/test/unit/check.test.js.
