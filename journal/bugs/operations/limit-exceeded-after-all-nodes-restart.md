# A source got a fifth request for `max_concurrency: 4` after all nodes had restarted

- **Found by:** 1 of 71 runs of `e2e/promises` on a loaded machine, and 1 of 756 restarts in runs with only that fault.
- **How it showed:** Five requests were in flight for about 25 ms, while the nodes came back one after another.
- **Cause:** A node that counted a peer as absent kept the whole limit after it had told that peer how many slots it used. The peer then used a free
  slot, and so could a request that had passed the peer just before its start. A test shows that race. That the two runs met it is inferred.
- **Fix:** A request for a vote ends the absence of its sender at once. 2,016 further restarts exceeded no limit, which is weak evidence at that rate.
- **Cost:** One more vote request.
- **Test:** `TestSuccessorLeavesTheLastSlotToAnOwnerThatHasJustStarted`.
