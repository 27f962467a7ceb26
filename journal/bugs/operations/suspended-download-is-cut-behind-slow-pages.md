# A suspended download was cut behind slow pages

- **Found by:** an independent test of downloads that give up a node's only slot.
- **Symptom:** With `max_concurrency: 1`, six clients and 4.6 s a request, a download ended after 5.7 of 42 MB. The source had no fault.
- **Cause:** Its next request waited behind seven pages, and the 30 s timeout of a read counted that wait as silence of the source.
- **Fix:** After 5 s that request takes the next free slot. Until then the body returns an empty read every 10 s, also through the source's owner.
- **Cost:** Pages wait behind more of these requests. The wait for the slot is still bounded by 20 times `source_timeout`.
- **Test:** `TestSuspendedDownloadPassesAQueueOfSlowPages`, `TestDownloadThatIsClosedWhileItWaitsKeepsNoSlot`.
