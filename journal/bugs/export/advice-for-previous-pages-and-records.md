# Errors advised allow_incomplete where it has no effect

- **Found by:** an independent test of the web page and the clients.
- **Symptom:** The detail of a failed previous page, and that of a record whose source cannot fetch by id, advised `allow_incomplete`.
- **Cause:** Both had the advice for a forward page.
- **Fix:** A previous page advises a retry or `drop_sources`, and a record says that it was not read.
- **Cost:** None.
- **Test:** `TestPreviousPageAndRecordAreNotAdvisedToAllowIncomplete`.
