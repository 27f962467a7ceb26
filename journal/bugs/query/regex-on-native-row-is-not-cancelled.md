# A regex on a native row was not cancelled with its request

- **Found by:** the work on [a regex that outlived its client](regex-outlives-its-client.md).
- **How it showed:** After a request was cancelled, the node still matched the current row to its end. A row can have 64 MiB.
- **Cause:** The engine, a source's owner and the gateway called `Matcher.Match`, which had neither a context nor a guard.
- **Fix:** They match through `source.RowMatcher`. Expressions, wildcards, proximities and long lists of keywords count their work, and check the context after about a millisecond of it.
  A cancelled evaluation gives a possible match, so a caller that overlooks the error loses no row. A proximity also drops its duplicate spans, whose memory was the product of its operands and the words.
- **Test:** `TestRegexOverALongRowEndsWithItsRequest`, `TestLongEvaluationEndsWithItsContextAndRejectsNoRow`, `TestOperandsThatMatchTheSameWordsAddNoSpans`.
