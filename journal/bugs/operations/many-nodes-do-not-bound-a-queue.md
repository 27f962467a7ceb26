# Nodes did not bound the queue of a source without `limits`

- **Found by:** a test that failed in 8 of 345 runs, and a review that asked what 200 nodes do.
- **How it showed:** A source of 100 requests a second got 200. With three nodes, a light caller waited up to 7.8 s instead of under 2.5 s. With 200 nodes its wait grew by a second each second.
- **Cause:** The bounds of the other nodes keep the latency steady, and after three steady rounds a node took that for the usual latency and dropped its bound. Also, each node may send 16 requests, so 200 nodes never cut anything.
- **Fix:** Steady rounds raise the usual latency in steps and never end a bound. After a round that shows a queue, they raise the bound by only a quarter. With `peers`, a node whose last two replies were late reads through the owner, until the owner reports that the queue has ended.
- **Figures, on a simulated clock:** All 288 orders of requests pass with three nodes, and the longest wait in 128 further runs was 1.41 s. 200 nodes with `peers` keep it under 2.5 s.
- **Options that lost:** Steps alone left waits of up to 4 s. A floor of 4 requests failed 490 of 900 reads of a healthy source whose latency varied by 2 s, and eight nodes still waited 5.6 s. A node with a few replies a second cannot tell such a source from a queue.
- **Cost:** While a source is late, its reads take the hop to the owner.
- **What remains:** Without `peers`, five nodes had waits of up to 3.4 s, and more nodes do not bound this source. They need `limits` (`TestManyNodesWithoutPeersBoundTheQueueOfAnOverloadedSource`). The hop made [another bug](scattered-latency-is-taken-for-a-queue.md) worse.
- **Test:** `TestNodesThatShareAnOverloadedSourceBoundItsQueueTogether` and `TestLargeFleetBoundsTheQueueOfASourceWithoutLimits`.
