# A note that was added by hand to a review file of 0.7.0 was dropped

Found by an independent test of the page's fixes. The merge reported no change of that row.

- **Cause:** the line without a note counted as a deletion of whatever its last revision had, and the edited line has the same revision.
- **Fix:** a missing value replaces only the revisions before the last.
- **Test:** "a note and a member that were added by hand…" in web/test/unit/review-merge.test.js.
