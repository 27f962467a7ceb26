# An owner's silent path to a source with `max_concurrency` names that source on every node

- **Found by:** an independent test of the sites.
- **How it shows:** With three nodes and `max_concurrency: 4`, only the owner's packets to the source were lost. Pages on all nodes failed with `timeout` or `rate_limited` for 10 s or more.
- **Cause:** A node leaves a silent path through a hedge, which needs a free slot, or after a timeout. The silent requests hold all slots.
- **Fix:** Open, with no attempt yet.
- **Test:** `TestSilentPathOfAnOwnerWithAllSlotsInUseNamesNoSource`, which is expected to fail.
