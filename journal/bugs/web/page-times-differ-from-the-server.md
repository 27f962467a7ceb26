# The list showed other times than the server reads

- **Found by:** an independent test of the web page and the clients.
- **Symptom:** February 30 appeared as March 1. A row with several times showed its first, although it sorts by its earliest. RFC 5322 and
  Unix times were not shown in UTC.
- **Cause:** `formatTime` knew one format, and `Date` accepts days that do not exist.
- **Fix:** It converts those two formats, takes the earliest time of an array, and leaves an invalid date as the source wrote it.
- **Cost:** None.
- **Test:** web/test/browser/consistency.test.js: "the list shows the time that the server reads".
