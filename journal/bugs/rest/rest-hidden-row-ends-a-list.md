# A row that the API hid after its limit ended a list

- **Found:** An independent test of the fix for [a live list](rest-empty-last-reply-of-a-live-list.md). With one row in ten hidden, a walk lost 2,391 of about 2,700 rows with no sign.
  No release had the bug.
- **Cause:** After a short reply, a request for one row tested the end. If access rules removed that row, the reply was empty.
- **Fix:** The test is the ordinary request for the next reply.
- **Cost:** That reply is larger, and is discarded if it has rows.
- **Test:** `TestRowThatIsHiddenAfterTheLimitEndsNoList`.
