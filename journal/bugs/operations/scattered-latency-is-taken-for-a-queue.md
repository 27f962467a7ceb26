# A healthy source whose latency varied by seconds was taken for a queue

- **Found by:** an intermittent test, and an independent test of the fleet.
- **How it showed:** Six nodes with `peers` got 40 pages a second, and the latency of a source without a queue became 0.8 to 3.3 s. 1,132 of 1,800 pages failed with `rate_limited`. 62fbb870 failed none, because each node had fewer than 16 requests in flight. On a simulated clock, one node failed over half of such reads with some distributions.
- **Cause:** Two late rounds counted as steady only if their fastest replies differed by less than 5%, so chance cut the bound again and again. Since [late sources are read through their owner](many-nodes-do-not-bound-a-queue.md), that bound applied to the whole fleet.
- **Fix:** The scheduler averages the difference between the latencies of successive replies, which a queue does not raise. A round is late only beyond that scatter, and steady if its fastest or its slowest reply has moved by less than 1.5 times as much.
- **Figures:** The same fleet served all 1,800 pages, also with latencies of 0.7 to 2 s and of 2.1 to 4.6 s. Of 572 simulated runs with eleven distributions, 5 failed a read.
- **Cost:** A source with scatter keeps a longer queue. With exponential service times of 0.5 s and up to twice its capacity, a light caller waited up to 3.4 s on a simulated clock instead of 1.9 s. With 0.04 s nothing changed.
- **What remains:** The first late round can still cut the bound once, which delays reads by a second or more. If one reply in ten takes 0.8 s and the others 3 s, 2 of 40 runs at 10 reads a second failed reads (`TestSlowSourceWithRareFastRepliesServesEveryRead`).
- **Test:** `TestSlowSourceWithScatteredLatenciesServesEveryRead` and `TestQueueOfASourceWithScatteredLatenciesIsBounded`.
