# Open: processes without a common voter each use a source's whole limits

- **Found by:** a review of the documented limits, and an independent test of the limit fixes on a cluster of processes.
- **How it showed:** With 5 running nodes in a list of 200 `peers`, 4 requests were in flight for `max_concurrency: 1`. Nodes that refuse each other's links, and a request that goes on at the source after its cancellation, also exceed the limit.
- **Cause:** Only a source's 12 candidates vote, and one that refuses connections does not count.
- **Not fixed:** A node cannot tell a refused link from an ended process, or see when the source ends a cancelled request. Two fleets, several gateways and nodes without `peers` have no link at all. Replacing absent candidates by later peers was not tried.
- **Test:** `TestNodesShareOneLimitWhileAllCandidatesAreDown`, `TestNodesThatRefuseEachOthersLinksShareOneLimit` and `TestRequestThatOutlivesItsCancellationKeepsItsSlot`, marked as expected to fail.
