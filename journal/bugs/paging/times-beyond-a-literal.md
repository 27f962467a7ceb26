# Times beyond the year 9999 were lost, and sources were asked for the year 0

- **Found by:** an independent test of the merge and the token at their size limits.
- **How it showed:** 10 rows with `9999-12-31T23:59:59-05:00` were missing. After a row without a time, a source that cannot parse the year 0 refused every later page.
- **Cause:** One range of keys stood both for the times that a row can have and for those that a filter can name.
- **Fix:** They are apart. `getRangeStart` alone maps a key to the start of a range, which lies in the years 1 to 9999 or is left out.
- **Cost:** A source that starts before the year 1 reads its leading rows without a time again, unless its connector supplies the sort keys.
- **Test:** `TestTimesAtTheLimitsComeOnceInBothDirections`.
