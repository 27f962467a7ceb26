# A second reading ended an interleave while the storage was absent

- **Found by:** an independent test of the fixes to IMAP.
- **How it showed:** Dovecot ran without the user's home, and one mail was delivered to the new INBOX. An interleave ended with 40 of 90 rows and no sign. 0.7.0 refused the page, and continued once the storage was back.
- **Cause:** The test for an [absent storage](imap-absent-storage.md) requires that no UID is assigned. The missing folders thus led to a [second reading](imap-mailbox-read-again.md), which found only the new mail.
- **Fix:** The page is refused in place of a second reading if no message has left any present folder, and the finished folders had more than twice the UIDs of the present ones.
- **Cost:** If a person deletes that much of a mailbox whose other folders have never lost a message, and unread mail goes too, the source must be restarted, as with 0.7.0.
- **Test:** `TestInterleaveWaitsForAnAbsentStorageInWhichMailHasArrived`.
