# A regex on a native row is not cancelled with its request

- **Found by:** the work on [a regex that outlived its client](regex-outlives-its-client.md).
- **How it shows:** After a request is cancelled, the node still matches the current row to its end. A row can have 64 MiB.
- **Cause:** `collector.addRow` calls `Matcher.Match`, which has neither a context nor a guard.
- **Fix:** Open, with no attempt yet.
- **Test:** `TestRegexOverALongRowEndsWithItsRequest`, which is expected to fail.
