# "Count again" gave old numbers the present time

Found by an independent test of the web page. It said "248 rows in total" where 185 matched.

- **Cause:** the button resumed the failed count's checkpoint, and the label had only the end time.
- **Fix:** a failed count starts again, which reads every source again. A count that spans minutes states its start and its end.
- **Test:** "Count again counts every source from its start" in web/test/browser/counts.test.js.
