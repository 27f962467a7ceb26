# "Use a date range" widened the user's range

Found by an independent test of the web page. A range to 15 August ended on 31 August after a click on that month.

- **Cause:** the month's bound replaced the user's.
- **Fix:** the narrower bound is kept. It costs nothing.
- **Test:** "a date range in place of a month…" in web/test/browser/paging.test.js.
