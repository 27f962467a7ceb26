# A text time with a weekday blocked a PostgreSQL table

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** One `Fri 3/1/2024 8:00 AM` failed the page with SQLSTATE 22007.
- **Cause:** The validity expression accepted a weekday before layouts in which the server refuses one.
- **Fix:** A weekday is accepted only before `1 Mar 2024` and `March 1, 2024`. Other such values are listed as unreadable.
- **Cost:** None.
- **Test:** `TestWeekdayBeforeANumericDateBlocksNoRow`.
