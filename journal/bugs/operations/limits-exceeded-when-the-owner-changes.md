# A source's limits were exceeded when its owner changed

- **Found by:** the promise check, in about 1 run of 26 to 65; an independent test of a cluster under faults made each case deterministic.
- **Symptom:** With `max_concurrency: 4`, 7 or 8 requests were in flight after an owner continued from a pause, and 12 in a partition of three nodes. A reload that added another source on one node doubled both limits. When an owner exited, the requests that had waited for its permits were sent at once: 30 in a second for a limit of 10. Further requests of one read took no permit.
- **Cause:** A node that found no earlier candidate used the whole limits at once, whatever other nodes had in flight.
- **Fix:** Such a node leases votes from up to 12 nodes and uses that fraction of the limits (`fleet/share.go`). A lease expires by the holder's monotonic clock, so a paused process loses it. Votes return only as requests end. Further requests of a read take a permit for the rate, and each that runs in parallel takes a slot. The owner of a source with limits depends only on the list of peers. The promise check lost its allowances for owner changes and partitions.
- **Cost:** After a busy owner is killed, a source with `max_concurrency` waits twice its latency. A silent node's fraction stays unused. Sources with limits are spread less evenly over the nodes. A busy owner sends each voter 4 small messages a second for each source with limits.
- **Test:** `fleet/share_test.go`, `TestVoteHasOneHolderAtATime`, `TestExpiredShareAdmitsNothingAndTimesNothingOut`, and `e2e/promises`, which passed 100 of 100 runs on ecc7216, 22 of them on two shared cores.

## What cannot hold

Take two nodes and `max_concurrency: 1`. A node that hears nothing from its peer sees the same history whether the peer's machine
is gone or only the link is. In the first case it must send requests in the end, or its searches stop for good. So in the second case
both do, and a reply can last longer than any time slot that clocks could assign. A group with too few votes therefore waits for
longer than a change of the owner takes, and then uses one slot. `TestPartitionKeepsALimitBelowTheNodeCount` is marked as expected to fail.
