# A second reading ended an interleave while only INBOX was present

- **Found by:** an independent test of the fixes to IMAP.
- **How it showed:** Dovecot kept INBOX on one volume, and the volume of the other folders was absent. An interleave ended with 70 of 120 rows and no sign. 0.7.0 refused the page, and continued once the volume was back.
- **Cause:** The missing folders led to a second reading. [The test that precedes it](second-reading-of-an-absent-storage.md) requires a small INBOX that has never lost a message.
- **Fix:** The page is also refused if the walk has finished a folder with mail, and no folder but INBOX has assigned a UID.
- **Cost:** If a person deletes every other folder with mail, finished and unread ones, the source must be restarted, as with 0.7.0.
- **What remains:** An absent folder counts as deleted if the walk has finished no absent one, or if another folder with mail remains. 0.7.0 refused the second case if finished and unread folders were absent.
- **Tests:** `TestInterleaveWaitsForAbsentFoldersBesideItsInbox`. `TestInterleaveWaitsForSomeAbsentFolders` is expected to fail.
