# Large OpenSearch mappings never loaded over a slow link

- **Found by:** an independent test of fixes to connectors.
- **How it showed:** With 200 indexes of 900 fields and 1 Mbit/s, every page failed with `timeout`.
- **Cause:** The load had `source_timeout` in all, and only its first caller saw its bytes.
- **Fix:** It ends after a period without progress, and reports its bytes to each waiting call.
- **Cost:** None.
- **Test:** `TestMappingLoadEndsOnlyAfterSilence`
