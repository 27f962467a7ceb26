# The load generator sent the load of killed nodes to one node

**Found by** the run on 200 nodes for [the fourth table](../../decisions/where-the-time-goes.md#the-fourth-table).

**Symptom.** After 65 nodes were killed, 23% of the pages were refused as `overloaded`, and one node had most of the late pages.

**Cause.** When a node did not answer, the load generator tried the next one in its list. The killed nodes were adjacent, so the first survivor got a third of all requests.

**Fix.** It tries the nodes in a random order, as the simulator's balancer does.

**Test.** `TestRequestsOfAdjacentStoppedNodesSpreadOverTheOthers`.
