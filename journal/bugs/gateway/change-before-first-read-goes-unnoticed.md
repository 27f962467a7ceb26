# A change at a gateway went unnoticed for a source that the search had not read yet

- **Found by:** a search for the same mistake as in [the changed constant](changed-constant-ends-walk.md).
- **Symptom:** After another constant, `markup` or `document_dates`, a bookmark lacked the rows of each source that had had no turn, on complete pages. A direct source was refused.
- **Cause:** Only the stream format covered a gateway's settings, and a token gets that with the first batch.
- **Fix:** Every entry has `upstream.settings`, and a new plan pins those that its query reads. While a source is unread, the node compares them with its entry, and after the first page the gateway with its file.
- **Cost:** About 2 bytes of a token for each source with distinct settings. A search that begins under a stale entry is refused on a later page if it has not read that source yet, and needs `restart_sources`. The entries of unsortable sources change, and with them the catalog.
- **Test:** `TestChangeIsNoticedBeforeASourceIsRead`.
