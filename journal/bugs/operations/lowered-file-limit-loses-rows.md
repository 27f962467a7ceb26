# Lowering `max_file_bytes` under a bookmark lost its rows

- **Found by:** an independent test of the operator's tools.
- **How it showed:** A bookmark gave 9 of its 18 rows, on a complete page.
- **Cause:** The setting, like IMAP's `max_attachment_bytes`, was classified as harmless.
- **Fix:** A search whose filter reads a field that depends on the setting keeps its value, and gets `source_reconfigured` if it is lowered, also at a gateway. A higher value keeps the bookmark. A hash would have voided that case and all stored tokens of entries with the setting.
- **Cost:** A few bytes of the token. A gateway needs a new entry.
- **Test:** `TestLoweredFileLimitIsRefusedOnlyWhereItDecidesAMatch`, on S3.
- **Searches of earlier releases** lacked the value for good. They adopt it when they continue, if the token has room: `TestSearchOfAnEarlierReleaseAdoptsTheFileLimit`.

## What cannot hold

Take two fleets of `dfc307c` with one key, with `max_file_bytes` of 100 and of 1 MiB, and a search that has met only smaller files. Both issue
the same token. Upgrade both, and set 100 in the second. Token, configuration and source are then equal, but the first must continue and
the second must refuse. `TestStoredTokenWithoutAFileLimitIsRefusedAfterItIsLowered` is marked as expected to fail.
