# A merge dropped or multiplied notes

Found by an independent test of the web page. "not privileged" absorbed "privileged", and two notes that were exchanged twice appeared twice each.

- **Cause:** notes were compared as substrings, and each merge was a new edit.
- **Fix:** concurrent notes stay separate versions, and a paragraph that they share is shown once.
- **Test:** "notes that differ are each kept once…" in web/test/unit/review-merge.test.js.
