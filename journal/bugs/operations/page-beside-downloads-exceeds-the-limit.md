# A page beside downloads exceeded `max_concurrency` without any partition

- **Found by:** A second reading of the fix for downloads that fill a reduced share.
- **Symptom:** A successor with 2 downloads admitted a page while the owner had 2 requests in flight, for a limit of 4.
- **Cause:** A voter that had yet to answer counted as using no slot.
- **Fix:** It counts as using all slots until it has answered or is silent.
- **Cost:** Such a page waits for a round trip, or for a second if a peer is silent. A new process has at most one slot for that long.
- **Test:** `TestPageBesideDownloadsWaitsForTheSlotCountsOfTheOtherNodes`.
