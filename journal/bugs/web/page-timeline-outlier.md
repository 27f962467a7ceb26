# One row of 1970 turned the timeline into 55 years

Found by an independent test of the web page.

- **Cause:** the span alone chose the period.
- **Fix:** the years without rows are omitted first.
- **Test:** "the timeline has every month…" in web/test/unit/navigate.test.js.
