# Downloads filled a reduced share and blocked every page

- **Found by:** an independent test of the limit fixes on a cluster of processes.
- **How it showed:** With `max_concurrency: 2` and one of three nodes paused, pages failed with `overloaded` while one download ran.
- **Cause:** The slot that downloads leave for pages was part of the fraction of the silent node.
- **Fix:** If downloads fill a reduced share, one other request may run, within the part of `max_concurrency` that no voter reports as used.
- **Cost:** In a partition, each such group can have one request in flight beyond its fraction.
- **Test:** `TestDownloadsThatFillAReducedShareLeaveASlotForPages`.
