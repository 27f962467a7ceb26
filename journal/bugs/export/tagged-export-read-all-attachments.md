# An export of many tagged tickets read the attachments of all tickets

- **Found by:** an independent test of the lookups of `export --review`.
- **How it showed:** An export of 2,100 tagged tickets failed because the attachments of other tickets answered 500. Version 0.7.0 requested none of them.
- **Cause:** A source that cannot select rows by id was read whole, with the condition that reads attachments.
- **Fix:** A source with attachments is always asked for the tagged ids.
- **Cost:** Its list is scanned once for each group of up to 500 ids or 1,800 bytes, instead of once.
- **Test:** `TestReviewReadsNoAttachmentOfARowWithoutTheTag`
