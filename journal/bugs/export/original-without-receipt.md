# A resumed export of an earlier release does not list the original of a deleted record (open)

- **Found by:** an independent test of exports across an upgrade.
- **Symptom:** 311a144 saved 59 of 60 originals, one of those records was deleted, and the resumed export reported its original as missing.
  For an overwritten record, the error called the saved original a foreign file.
- **Cause:** A file counts as an original only with a receipt or an equal download, and earlier releases wrote no receipts.
- **Fix:** None is possible for the list: a directory in which a user saved a file under that name is identical. The file is kept, the export
  is marked incomplete, and the error says that the file may be the only copy.
- **Attempt:** Listing the only file that has the row's number and the export's file mode passed the test. It also certified a file that a user had
  edited, and was undone. `TestEditedOriginalWithoutReceiptIsNotListedAfterItsRecordIsDeleted` differs only in bytes of which nothing has a record.
- **Test:** `TestOriginalWithoutReceiptIsListedIfItEqualsItsDownload`; `TestOriginalWithoutReceiptIsListedAfterItsRecordIsDeleted`, expected to fail.
