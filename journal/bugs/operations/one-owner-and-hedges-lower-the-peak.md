# One owner and the hedges of slow start lowered the peak load

- **Found by:** an independent test of [the congestion windows of direct sources](../../decisions/direct-windows.md), before their release. Each figure is one or two runs on a busy machine.
- **Symptom:**
  - A source with 128 connections and replies of 500 ms served 252 pages a second with a p99 of 1,449 ms, against 352 and 508 before.
  - `hot-query` with 3,000 walks served 3,400 to 4,300 pages a second, against 5,300 to 7,000. Four nodes with one processor each took a tenth more CPU time for a page of `pushed-peak`.
  - On real TCP behind a bottleneck of 20 Mbit/s, the source sent 16% more bytes, and the median page took 859 ms against 626.
- **Cause:** A second owner began only at 400 requests a second, which an exhausted pool never reaches. Replies of 8 to 14 KB took a hop at any load. The pool took a link's queue and losses for slow start, and hedged.
- **Fix:** An owner's load includes the connections that its reads hold, and reacts within a second in a small fleet. A reply that fits the initial window takes a hop only while one owner suffices and the node is not busy.
  Hedges stop while bodies take longer than their slow start explains. The first source then served 349 pages a second with a p99 of 506 ms, and `hot-query` 4,900 to 6,300.
  Behind the bottleneck, the bytes were level again and the median page took 653 ms against 603.
- **Cost:** A source with a small pool has its windows on three owners sooner, and a lossy link gets fewer hedges.
- **Not settled:** At 0.3% loss, in three simultaneous runs with 521ee719, the medians were 2 to 15% lower and the interleave's p99 was level. That of `newest` was level once, and 27% and 43% higher in the
  others, from 240 pages each.
- **Test:** `TestOwnersShareThePagesThatOnePoolCannotCarry`, `TestOwnerCountRisesBeforeAPoolIsExhausted`, `TestReplyThatFitsTheInitialWindowGoesDirectlyUnderAHighLoad`,
  `TestBusyNodeForwardsOnlyTheRepliesThatExceedTheInitialWindow`, `TestLinkWithoutSpareBandwidthGetsFewHedges`.
