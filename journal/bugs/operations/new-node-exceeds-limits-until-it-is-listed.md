# A new node exceeded a source's limits until the others listed it

- **Found by:** an independent test of a rolling update with `peers: dns:`.
- **How it showed:** A source with `max_concurrency: 4` had 5 requests in flight after a fourth node had started. In a virtual fleet the excess lasted until the lists agreed.
- **Cause:** The new node came first in the source's order, and used its own vote of four. The previous owner still held three votes of three, and so the whole limits.
- **Fix:** A node also counts each voter that asks for its vote and is not in its list, until the hold that it asked for has ended. It keeps enough votes for its requests in flight by the same count.
- **Cost:** Until the lists agree, the previous owner leaves the new node's fraction unused. A fraction below one slot still sends one request, as in `TestPartitionKeepsALimitBelowTheNodeCount`.
- **Test:** `TestLimitHoldsWhileANewOwnerIsMissingFromSomeListsOfPeers`.
