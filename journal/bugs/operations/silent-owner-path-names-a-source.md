# An owner's silent path to a source with `max_concurrency` named that source on every node

- **Found by:** an independent test of the sites.
- **How it showed:** With three nodes and `max_concurrency: 4`, only the owner's packets to the source were lost. Pages on all nodes failed with `timeout` or `rate_limited` for 10 s or more. So did the first pages with `hedging: off`.
- **Cause:** A node left a silent path through a hedge, which needs a free slot, or after a timeout. The silent requests held all slots.
- **Fix:** A read that reaches its timeout before another node was asked is cancelled, and keeps its slot for one short attempt through a peer (`scheduler/redirect.go`). The reads in the queue wait for that result.
- **Options that lost:** A hedge without a slot exceeds the limit at a source that is merely slow. An earlier cancellation fails its slow queries.
- **Cost:** The pages in flight when the path fails take `source_timeout`. A source that hangs gets those requests twice, and is first named up to half a timeout later, unless a hedge has already gone through a peer.
- **Test:** `TestSilentPathOfAnOwnerWithAllSlotsInUseNamesNoSource`, `TestSilentSourceGetsOneTimeoutAndOneShortAttemptOfAnotherNode` and `TestWaitersForASourceThatHangsFailSoonAfterTheTimeout`.
