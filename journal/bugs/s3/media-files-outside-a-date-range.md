# A date range left out media files with no sign

- **Found by:** a review of the documented limits.
- **How it showed:** A photo that was uploaded in 2024 was neither a row of `time<2020-01-01` nor unread, whenever it had been taken.
- **Cause:** Images, audio and video counted as formats without a date.
- **Fix:** In a new walk of a bucket or a directory, such a file is unread if only its time fails, and so is an archive that holds one. A mail with a date and the pictures of a document are not affected. No further file is downloaded.
- **Test:** `TestMediaFileThatFailsADateRangeIsUnread`.
