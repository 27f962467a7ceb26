# A bookmark of the first page passed for the whole result

Found by an independent test of the web page. It said "Rows 1 to 43 of 43" and nothing else while 60 rows matched.

- **Cause:** the reminder of arrivals and the count at the end both required earlier rows, but a row list hides arrivals on the first page too.
- **Fix:** every bookmark has the reminder, and every last page starts the count, whose difference is a notice. The cost is that count.
- **Test:** "a bookmark of the only page…" in web/test/browser/paging.test.js.
