# A REST row with an unreadable time failed every time comparison

- **Found:** An independent test of the query language, with `03/01/2024`.
- **Cause:** The connector left the value out, so the matcher took it for missing.
- **Fix:** The row keeps the value. A value that does not fit `time_format` but that the matcher can read counts as that time in the
  connector too, so both agree on its key.
- **Test:** `TestTimesAreReadExactlyOrKeptAsUnreadable`.
