# A node that was short of CPU kept using a slow replica

- **Found by:** a test of failovers that failed on shared cores.
- **How it showed:** With random delays of 150 ms on the node, a replica that was 250 ms slower than the other was never avoided.
- **Cause:** A reply was slow only beyond four times the spread of the other replica, and the node's own delays widen that spread.
- **Fix:** After 32 replies of each, half of the spread suffices if the replica's median is also that much higher.
- **Cost:** None was measured. Such a node needs about 32 slow replies to notice.
- **Test:** `TestSlowReplicaIsToldFromAHealthyOneDespiteTheNodesOwnDelays`.
