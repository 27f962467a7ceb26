# A source got a fifth request for `max_concurrency: 4` after two nodes had stopped or started

- **Found by:** the promise check, in 7 of 163 runs. A test of random faults on a simulated clock then showed it in 5 of 50 runs with restarts.
- **How it showed:** Five requests were in flight for one latency of the source. 50 runs with key rotations or reloads exceeded no limit, so [the fix of the rotation](key-rotation-closes-busy-links.md) holds.
- **Causes:**
  1. A new node got the vote of another new node, which the owner still counted as absent. That gave it a slot although the owner used all.
  2. A killed node left the count of voters at once, while the requests that it had sent with its own vote were still at the source.
- **Fix:** A node that has not joined sends nothing until the others report a free slot. An absent voter that has recently asked for votes is counted for twice the source's latency.
- **Cost:** After a second node is killed, its fraction stays unused for that time.
- **What remains:** After both changes, one run of `TestPromisesHoldWhileGatewayReplicasFail` at a load of 140 on 32 cores had five requests in flight during a fault. It was not traced, and eight further runs passed.
- **Test:** `TestMaxConcurrencyHoldsThroughRandomFaults`. With `-fault-seeds 200`, 6 of 600 runs with restarts failed after the first change, and none after both. That the promise check met these causes is inferred.
