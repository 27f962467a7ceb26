# A download took a node's only slot

- **Found by:** an independent test of the limit fixes on a cluster of processes.
- **How it showed:** With `max_concurrency: 1`, or with 200 and `fleet_size: 200`, pages fail with `rate_limited` while a download runs.
- **Cause:** The transfer is one request, which holds the slot until the client has read it.
- **Fix:** A waiting page suspends the download, which continues with `Range` and `If-Match`. No other download starts meanwhile.
- **Cost:** Each request of the page waits an eighth of `source_timeout`. A download fails if its original is replaced while it is suspended.
- **Test:** `TestResumableDownloadsShareOneSlotWithPages`, `TestResumerContinuesOnlyTheSameVersion`.
- **Open:** A source without ranges. A second request would exceed the limit, and a transfer that restarts after each page may never end. A gateway offers no ranges either, which was not attempted; declare `limits` in its own file. `TestDownloadLeavesASlotForPagesOnANodeWithOneSlot` is marked as expected to fail.
