# Lowering `max_file_bytes` under a bookmark lost its rows

- **Found by:** an independent test of the operator's tools.
- **How it showed:** A bookmark gave 9 of its 18 rows, on a complete page.
- **Cause:** The setting, like IMAP's `max_attachment_bytes`, was classified as harmless.
- **Fix:** A search whose filter reads a field that depends on the setting keeps its value, and gets `source_reconfigured` if it is lowered, also at a gateway. A higher value keeps the bookmark. A hash would have voided that case and all stored tokens of entries with the setting.
- **Cost:** A few bytes of the token. A gateway needs a new entry. Searches of earlier releases lack the value and stay unprotected.
- **Test:** `TestLoweredFileLimitIsRefusedOnlyWhereItDecidesAMatch`, on S3.
