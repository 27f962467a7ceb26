# Processes without a common voter each use a source's whole limits

- **Found by:** a review of the documented limits, and an independent test of the limit fixes on a cluster of processes.
- **How it showed:** With 5 running nodes in a list of 200 `peers`, 4 requests were in flight for `max_concurrency: 1`. Nodes that refuse each other's links, and a request that goes on at the source after its cancellation, also exceed the limit.
- **Cause:** Only a source's 12 candidates vote, and one that refuses connections does not count.
- **Fix:** While all candidates are down, the first running node in the same ranking gives the permits. A read whose caller has left, and a hedge that has lost, keep their slots until the source sends a byte or the timeout passes (`policy/drain.go`).
- **Cost:** With 12 silent candidates, all nodes share one slot and a twelfth of the rate. A page can wait for the rest of an abandoned request.
- **Test:** `TestNodesShareOneLimitWhileAllCandidatesAreDown`, `TestRequestThatOutlivesItsCancellationKeepsItsSlot`.
- **Not attempted:** Nodes beyond the candidates have no votes, so their requests can overlap when one takes over from another. The parallel requests of one abandoned S3 or REST read are all cancelled at the first reply.

## What cannot hold

A node cannot tell a refused link from an ended process. If it leaves that peer's part of the limits unused, the loss of its peers stops
a source with one slot for good. Two fleets, several gateways and nodes without `peers` have no link at all.
`TestNodesThatRefuseEachOthersLinksShareOneLimit` is marked as expected to fail.

Nor can it tell a request that was lost from one on which the source still works. With one slot, let a request get no byte. If it was lost, the
node must send another at some time T, or the source is never searched again. Now let the source work on it until after T. The node has
observed the same up to T, so it sends, and two are in flight. A longer hold only moves T, and refuses the pages of a recovered source
meanwhile. So a request that has timed out, or that a hedge has replaced, frees its slot.
`TestRequestThatOutlivesItsTimeoutKeepsItsSlot` is marked as expected to fail.
