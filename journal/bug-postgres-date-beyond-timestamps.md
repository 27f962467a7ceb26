# A PostgreSQL date after the year 294276 fails the page (open)

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** The source is named with SQLSTATE 22008.
- **Cause:** The date is cast to a timestamp, for the row and for its key.
- **Fix:** Not tried. A cursor holds a time as 64-bit microseconds, which cannot hold such a date. No row is lost silently.
- **Cost:** None.
- **Test:** `TestDateBeyondTheTimestampRangeBlocksNoRow` is expected to fail.
