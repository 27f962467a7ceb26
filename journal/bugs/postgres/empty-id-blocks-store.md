# An empty id blocked a table or an index

- **Found by:** an independent test of the database connectors.
- **How it showed:** The first page failed with `invalid_response`.
- **Cause:** A row's id cannot be empty.
- **Fix:** PostgreSQL and OpenSearch show that key as `(empty)`, and look it up under that id.
- **Cost:** A store that also has the key `(empty)` gives two rows with one id.
- **Test:** `TestEmptyIDBlocksNoRow`, `TestIrregularDocuments/EmptyID`
