# Longer reads for short replies and insertions

## Problem

[Fallback reads](late-pages.md#fallback-reads) covered deletions before an offset, and one short reply. On 60 seeds of `uneven` on a simulated clock, short replies still caused half of the late next pages.
Federations of one kind of source showed three more causes: insertions before a cursor, deletions among rows of a usual size, and the end of a fixed page in a source without an order.

With real processes, most late pages of the seeds 1 to 15 waited for one reply and not for a second request. Their sources had latency steps, slow tails, or fixed pages of 1 MB. The floor counts none of these.

## The changes

Each gain is the share of late next pages on a simulated clock, on the seeds 1 to 3, in the step that added the change. "Short" means that a fifth of the replies are short.
All gains were measured together with a third fallback, which [lost on real links](#a-third-fallback-lost) and is removed.

| Change | Gain |
| --- | --- |
| The read after an empty reply is widened. | Not measured by itself. |
| The cursors of the earlier replies move a lagging opaque cursor. | 40 short sources without ranges, with the row above and the third fallback's learning: 18.2% to 7.0%. |
| That cursor may lag by 24 rows once the stream has needed longer replies. | `newest` over those sources: 13.6% to 6.0%, and 2.58 to 2.06 requests for each one needed. |
| A widened limit above half of the maximum becomes the maximum. | Pages of 150 rows from sources with pages of 200: 5.6% to 0.2%. |
| A reply keeps the last 64 KB of the rows before its expected position. It kept the first, so the rows that a purge had shifted were requested again. | Purged offsets: 10.5% to 0.9%. |
| The next fixed page is read beside one whose end a position without a key may reach, and its cursor is stored earlier. | 4 such sources: 31.8% to 0%. |
| A reply without a new row is repeated with the greatest limit, before any join is tried. | A scan of short sources: a p99 of 3.2 to 2.1 times the floor, on four and three seeds. |

A source that caps its replies below their limit would waste each longer read, so the hint remembers such a cap until a reply is full.

## A third fallback lost

The commit "Repeat a shifted or very short first read with a greater limit" added a read of 48 times the missing rows, and at least 256. It followed insertions, and a reply that was too short although its limit was widened.
A node sent up to 64 MiB/s of these reads early. On a simulated clock, where bytes take no time, it lowered the late pages under insertions from 16.2% to 0.9%, and those of `newest` over 4 short sources from 4.7% to 0.5%.

An independent test then ran real processes, on 8 cores of a busy machine. "TCP" is CUBIC through a relay that delays each packet, and the other links are emulated. A cell has the p50, p90 and p99 of a resume over its floor,
then the requests and the KB for a page. Each is one run of 10 to 12 s, on seed 101 unless the row names another.

| Workload | 521ee719 | With the third fallback | The same, never sent early | Without it |
| --- | --- | --- | --- | --- |
| TCP, `short-pages`, 300 readers who pause | 1.04, 1.95, 2.77; 8.5; 152 | 1.27, 2.15, 3.52; 11.0; 680 | 1.02, 1.89, 2.52; 8.7; 156 | 1.02, 1.84, 2.64; 8.6; 158 |
| TCP, arrivals at 6 of 24 sources with offsets | 1.00, 1.72, 4.31; 8.8; 233 | 0.98, 1.13, 4.40; 8.9; 478 | 0.99, 1.73, 5.09; 8.7; 415 | 1.02, 1.92, 4.49; 8.9; 261 |
| The same, seed 102 | 0.98, 2.03, 7.25; 9.0; 321 | 0.99, 1.77, 5.69; 9.7; 650 | Not run | 0.99, 2.05, 7.47; 9.1; 352 |
| TCP, `interleave` over 60 uneven sources, seed 102 | 1.03, 1.35, 2.25; 8.1; 85 | 1.04, 1.37, 2.42; 8.1; 88 | Not run | 1.02, 1.24, 1.99; 8.1; 87 |
| 20 Mbit/s to each of 4 short sources, 40 readers | 1.23, 1.58, 2.31; 5.0; 223 | 30, 43, 46; 5.3; 518 | 1.28, 1.87, 3.01; 5.1; 233 | 1.22, 1.67, 2.22; 5.0; 224 |
| The same links, with arrivals before offsets | 1.06, 2.02, 2.05; 4.8; 45 | 13, 32, 42; 7.8; 854 | 9.9, 27, 38; 6.2; 479 | 1.05, 2.02, 2.05; 4.8; 45 |
| A quota of 40 requests/s, 4 short sources | 1.04, 1.94, 2.13; 4.2; 177 | 1.04, 1.94, 2.22; 4.2; 187 | 1.04, 1.94, 2.16; 4.2; 186 | Not run |
| The same quota, with arrivals | 1.21, 2.36, 4.15; 4.8; 52 | 1.06, 2.24, 4.32; 4.8; 237 | 1.05, 2.26, 4.26; 4.8; 235 | 1.10, 2.53, 4.38; 4.8; 51 |

The read saturated the slow links, which then served a third to a half of the pages. A node's budget cannot prevent that, since it knows neither the link nor the other nodes. The read was too long even as a second request,
so the commit "Remove the longest fallback read" removes it whole. `TestInsertionsBeforeACursorCostOneRoundTripAndNoLongRead` and `TestWidenedReadIsNotSentBesideALongerOne` bound the rows.
On seed 102, the removal took the p50 on the two slow workloads from 27 to 1.22, and from 18 to 1.08.

## What else lost

| Attempt | Result |
| --- | --- |
| Send the longest fallback early at any load, as in the commit "Repeat a shifted or very short first read with a greater limit" | The readers without pauses took 785 KB a page and saturated the cores. The p99 was 1.72, but 16.5% of the pages were late instead of 9.6%. |
| Send it up to a budget, as in "Keep the overlap nearest to a position, and bound the longest fallbacks" | 260 KB a page, for a p99 of 1.98. |
| A third fallback of 8 times the missing rows, and at least 80 | On TCP with arrivals, the p99 fell to 2.88 and 3.44, for 1.2 times the bytes. But the slow links with arrivals took 8.1 requests and 308 KB a page, and those to short sources had a p99 of 4.17. |
| A last fallback from 1.25 times the limit on, removed in "Require twice the limit of every fallback that repeats a read" | It exceeded the requests of `TestWalksKeepTheRecordedOrderAndCost` by 0.9%. |

## What stands in the way

- **Deletions before an offset still saturate a slow link,** because their fallback asks for a full reply. With 4 rows purged each second, replies of 500 rows and the links of 20 Mbit/s above, the p50 was 22 times
  the floor, and a page took 1,103 KB. 521ee719 had 109 times and 3,089 KB. A limit that follows the observed shift has not been tried.
- **Insertions before a cursor** cost a second round trip, on about 16% of such pages. To avoid it, every resume of the source has to read further rows, which a slow link cannot afford.
- **A short reply takes bytes or a round trip.** If a share p of the replies has a uniformly random part of the limit L, then a read that needs n rows is too short with a probability of p·n/L. The floor
  has L at the maximum M, so p·n·(1/L − 1/M) of the reads are late. With 20 sources in a page and p = 0.2, less than 1% needs nearly full replies of all of them. A second request does not help: its
  opaque cursor or its key comes only from the first reply.
- **A node learns each source from one late page.** Tokens must be equal on all nodes, so what a node knows cannot go into one.
- **Deletions before an opaque cursor that hides an offset** leave 14% late. The unread rows then precede the only cursor that the token has, and no earlier one can be computed.
  Every first request therefore misses them, unless it starts at the first row. Only a cursor that lags in every walk would avoid that, at the cost of rows from every such source.
- **An empty reply** gives the only cursor that leads past it, so it costs any reader a round trip. A lagging cursor meets it on other pages than the floor does.
- **Opaque cursors without ranges** already take two requests for each one needed, since one of them moves the cursor. With three fallbacks that was 2.1 to 2.4.
- **Short fixed pages** have no greater limit to ask for. Without ranges, 2 to 8% of their pages stay late.
- **Forecasts** cause over a third of what is left in `uneven`: the end of one of two or three sources, and bursts in a time order.
