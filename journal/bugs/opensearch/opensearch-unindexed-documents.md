# OpenSearch lost documents that its mappings did not describe

- **Found by:** the project's review of its connectors.
- **How it showed:** A document that was indexed before its field or multi-field was mapped was not found. Nor was one in a new index with another analyzer, for up to a minute.
- **Cause:** The pushed query assumed that the cached mappings describe every document.
- **Fix:** The query also returns the documents of unknown indexes, and those that may lack the indexed field.
- **Cost:** If an index sets `dynamic`, a search reads every document without the field. An interleave over such an index has other turn lengths, so a stored bookmark gives the same rows in another order.
- **Test:** `TestIrregularDocuments/FieldMappedAfterIndexing`, `TestIrregularDocuments/IndexCreatedAfterMappingLoad`
