# A new multi-field hid the older documents from a pushed search

- **Found by:** an independent test of the connectors on real servers.
- **How it showed:** After a multi-field was added to a keyword with `ignore_above`, or to a field without an index, 20 of 100 matches came.
- **Cause:** The documents that are older than a multi-field were found by `exists` on its parent, which misses the values that the parent has not indexed.
- **Fix:** Only an indexed text parent is trusted. For any other, every document without the multi-field is read, unless the mappings never changed. An interleave of an earlier
  release keeps its query, because its turns count the hits. It lists the source as unverified if that query can miss such documents.
- **Cost:** A search on such a field reads the documents that lack it.
- **Test:** `TestServer/LateMultiFields`, `TestServer/EarlierQueryOfALateMultiField`.
