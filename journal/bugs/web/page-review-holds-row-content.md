# A review file held the text of rows

Found by an independent test of the web page. An export was accepted as a review, and the saved review then had 300 mails.

- **Cause:** unknown members of a line were kept, `fields` among them.
- **Fix:** `fields` becomes `field_hashes`, also in stored reviews. A file in which no line has tags or a note is refused.
- **Test:** "an export is refused…" in web/test/unit/review-merge.test.js.
