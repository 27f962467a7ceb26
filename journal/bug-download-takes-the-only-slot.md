# Open: a download takes a node's only slot

- **Found by:** an independent test of the limit fixes on a cluster of processes.
- **How it showed:** With `max_concurrency: 1`, or with 200 and `fleet_size: 200`, pages fail with `rate_limited` while a download runs.
- **Cause:** The transfer is one request, which holds the slot until the client has read it.
- **Not fixed:** A second request would exceed the declared limit, and a refusal would block all originals. Transfers in ranges were not tried.
- **Test:** `TestDownloadLeavesASlotForPagesOnANodeWithOneSlot`, marked as expected to fail.
