# One row without a time hid a result cap

- **Found:** An independent test of the changes to the REST connector. A walk in `newest` ended as complete with 200 of 400 rows.
- **Cause:** The probe looked only at the first row of the opposite order, which had no time.
- **Fix:** It takes the first row that has a time, in up to 16 replies.
- **Cost:** Those requests, at the end of such a list.
- **Test:** `TestRowWithoutATimeDoesNotHideAResultCap`.
