# An over-long OpenSearch row blocked searches that it did not match

- **Found by:** an independent test of the fixes to queries and stores.
- **How it showed:** On an index with `"dynamic": "strict"` and a sparse text field, any word failed with `overlong_page`.
- **Cause:** The pushed query also selects the documents that lack a searched field, and the size was checked before the match.
- **Fix:** A row above `max_row_bytes` is rejected only if it matches. `fedsearch check` names the fields that are read this way.
- **Cost:** None. Such a search still reads those documents: with one match among 30,000, the first page ends empty after 15,000.
- **Test:** `TestIrregularDocuments/OverlongRowWithoutMatch`
