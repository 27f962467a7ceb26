# A download took a node's only slot

- **Found by:** an independent test of the limit fixes on a cluster of processes.
- **How it showed:** With `max_concurrency: 1`, or with 200 and `fleet_size: 200`, pages fail with `rate_limited` while a download runs.
- **Cause:** The transfer is one request, which holds the slot until the client has read it.
- **Fix:** A waiting page suspends the download, which continues with `Range` and `If-Match`. No other download starts meanwhile.
- **Cost:** Each request of the page waits an eighth of `source_timeout`. A download fails if its original is replaced while it is suspended.
- **Test:** `TestResumableDownloadsShareOneSlotWithPages`, `TestResumerContinuesOnlyTheSameVersion`.
- **Without ranges,** as behind a gateway: A page that is about to time out suspends the download. That reads the original again and compares a hash
  of what it has sent. It costs the repeated bytes, and fails if the source renders other bytes each time.
  `TestDownloadLeavesASlotForPagesOnANodeWithOneSlot`, `TestDownloadWithoutRangesEndsBesideContinuousPages`, `TestShortDownloadWithoutRangesIsNotRestarted`.

## What cannot hold

Let a source without ranges need longer than `source_timeout` to send an original. Its last byte arrives only in a request that was in
flight for that long. A page that arrives just after that request starts must be sent beside it, which exceeds `max_concurrency: 1`, or wait
beyond its timeout, or cancel it. If pages always cancel it, a page in each such interval keeps the download from ever ending. The node keeps the
limit and ends the download. `TestSlowDownloadWithoutRangesFailsNoPage` is marked as expected to fail.
