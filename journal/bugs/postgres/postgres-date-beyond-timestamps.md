# A PostgreSQL date after the year 294276 failed the page

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** The source is named with SQLSTATE 22008.
- **Cause:** The date is cast to a timestamp, for the row and for its key.
- **Fix:** A `date` is read as a date. The 64-bit key has 7e11 unused values after the last timestamp, and each later day takes one of them. Other keys are unchanged.
- **Cost:** None. An earlier release fails a page whose position is at such a date, as it did before.
- **Test:** `TestDateBeyondTheTimestampRangeBlocksNoRow`, `TestDatesBeyondTheTimestampRangeKeepTheirOrder`.
