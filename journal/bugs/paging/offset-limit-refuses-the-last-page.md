# A native source with a limit on offsets could not be read to its end

- **Found by:** an independent tester of the fixes for rows without a time; repeated on a node.
- **How it showed:** An unchanged source of 1,500 rows with offsets and an `inexact` time answered offsets above 1,000 with status 400. Every walk failed
  after 1,400 rows, and a count and an export failed too. `7bad3e9` delivered all rows, since its ranges keep the offsets low.
- **Cause:** The [probe for rows without a time at the end](native-nulls-last-in-both-orders.md) reads the last row without a range, and its failure failed the page.
- **Fix:** After a rejection (`invalid_response`, status 410 or 500) the probe reads the first row, and runs again. If that row comes and the probe is rejected
  again, the stream ends and the page lists the source as unverified. An outage, a quota or a timeout still fails the page.
- **Cost:** Such a source is unverified on its last page and in exports and counts, which it was not in `7bad3e9`. A source whose deep offsets exceed
  `source_timeout` still fails there, until that is raised.
- **Tests:** `TestSourceThatRejectsHighOffsetsIsReadToItsEnd`, `TestUndeclaredTailBeyondAnOffsetLimitIsReported`, `TestSingleFailureOfAHighOffsetHidesNoUndeclaredTail`.
- **Later:** A second independent test found that 403 and a clamped offset still failed. Both now count as rejections. 501 and 503 cannot be told from an
  outage, and stay open: `TestSourceThatIsUnavailableForHighOffsetsIsReadToItsEnd` is expected to fail. `7bad3e9` read such a source.
