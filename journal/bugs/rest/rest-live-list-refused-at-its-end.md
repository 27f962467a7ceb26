# A list with constant arrivals and retention stayed refused at its end

- **Found:** An independent test of the fix for a lifted result cap. With opaque cursors and an exact total, the last page failed with `cursor_expired`,
  `source_changed` or a result cap that did not exist, often on every attempt.
- **Cause:** Rows that arrive behind the cursor leave every pass short of its total. Equal counts passed for a cap, and unequal ones started another pass.
- **Fix:** A short pass [counts the rows that have arrived](../../decisions/rest-positions.md#a-cursor-that-stops-before-the-total) before its first row.
- **Cost:** Up to 3 bytes in a counted cursor, and one request at a short end, or up to 10 after many arrivals. That replaces two passes.
- **Test:** `TestListWithConstantArrivalsAndRetentionEnds`, `TestArrivalsHideNoResultCap`.
