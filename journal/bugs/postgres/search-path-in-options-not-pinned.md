# A `search_path` in the `options` of a `dsn` was not pinned

- **Found by:** an independent test of the pinned settings.
- **Symptom:** After a move to another schema, a bookmark ended with 0 of 50 rows.
- **Cause:** Only the parameter `search_path` was read, and libpq users write `options=-csearch_path=...`.
- **Fix:** Both forms are read.
- **Cost:** None.
- **Test:** `TestParameterIsPinnedUnlessItIsACredentialOrALimit`.
