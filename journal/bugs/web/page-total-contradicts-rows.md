# The total contradicted the row numbers without a word

Found by an independent test of the web page. A drop gave "of 173" beside "120 rows in total", retention did the same, and a month had fewer rows than its count.

- **Cause:** only a count above the row numbers was reported, and only in a walk without a start time, a drop or an outage.
- **Fix:** the row numbers are compared with the count in both directions, by month after a start time. A difference is a notice, an older count reads "when counted", and a total names the dropped sources. It costs nothing.
- **Test:** "after a drop, the total names what it lacks…" in web/test/browser/counts.test.js; "row numbers that exceed the count…" and "a month that has fewer rows…" in web/test/browser/live-scenarios.js, also on IMAP and PostgreSQL.
