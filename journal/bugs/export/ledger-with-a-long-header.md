# A saved ledger with a header above 4 MiB could not be read

- **Found by:** an independent test of exports, by reading.
- **How it showed:** `ReadLedger` called a ledger damaged that `Save` had just written. The header of an unfinished pass holds the filter of each source, so a long query over many sources can exceed that size.
- **Cause:** Only the reader bounded the header.
- **Fix:** The reader has no bound. The header states no length, so a damaged file can claim no more memory than its own size.
- **Test:** `TestLedgerWithLongMetadataIsRead`
