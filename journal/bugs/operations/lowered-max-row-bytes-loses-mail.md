# Lowering `max_row_bytes` under a bookmark lost long mail

- **Found by:** an independent test of the operator's tools.
- **How it showed:** An IMAP bookmark gave 5 of its 10 rows, on a complete page.
- **Cause:** The setting was classified as harmless, but a message is searched up to 16 times its value.
- **Fix:** A search that reads the text pins that bound, like [the limit on files](lowered-file-limit-loses-rows.md), and gets `source_reconfigured` if it is lowered.
- **Cost:** A few bytes of the token.
- **Test:** `TestLoweredMaxRowBytesIsRefusedOnlyWhereItDecidesAMatch`.
