# Longer reads for short replies and insertions

## Problem

[Fallback reads](late-pages.md#fallback-reads) covered deletions before an offset, and one short reply. On 60 seeds of `uneven` on a simulated clock, short replies still caused half of the late next pages.
Federations of one kind of source showed three more causes: insertions before a cursor, deletions among rows of a usual size, and the end of a fixed page in a source without an order.

With real processes, most late pages of the seeds 1 to 15 waited for one reply and not for a second request. Their sources had latency steps, slow tails, or fixed pages of 1 MB. The floor counts none of these.

## The changes

Each gain is the share of late next pages on a simulated clock, on the seeds 1 to 3, in the step that added the change. "Short" means that a fifth of the replies are short.

| Change | Gain |
| --- | --- |
| A third fallback repeats the first read with 48 times the missing rows, and at least 256. It follows insertions, and a reply that is too short although its limit was widened. | Insertions before offsets: 18.4% to 1.0%. `newest` over 4 short sources: 4.2% to 0.3%. |
| That fallback also gives the row after a position without a key. | Insertions into a source without an order: 16.8% to 1.7%. |
| A reply of at most half its limit counts as a quarter of a need, so a node learns before the first late page. The read after an empty reply is widened. | `newest` over 40 short sources: 4.5% to 1.6%, for both together. |
| The cursors of the earlier replies move a lagging opaque cursor. | 40 short sources without ranges, with the row above: 18.2% to 7.0%. |
| That cursor may lag by 24 rows once the stream has needed longer replies. | `newest` over those sources: 13.6% to 6.0%, and 2.58 to 2.06 requests for each one needed. |
| A widened limit above half of the maximum becomes the maximum. | Pages of 150 rows from sources with pages of 200: 5.6% to 0.2%. |
| A reply keeps the last 64 KB of the rows before its expected position. It kept the first, so the rows that a purge had shifted were requested again. | Purged offsets: 10.5% to 0.9%. |
| The next fixed page is read beside one whose end a position without a key may reach, and its cursor is stored earlier. | 4 such sources: 31.8% to 0%. |
| A reply without a new row is repeated with the greatest limit, before any join is tried. | A scan of short sources: a p99 of 3.2 to 2.1 times the floor, on four and three seeds. |

A source that caps its replies below their limit would waste each longer read, so the hint remembers such a cap until a reply is full.

## Results

These are the seeds from 101, which were not tuned on. A cell is 521ee719, then the result. Each node starts without a history.

| Simulated clock | Late | p99 over the floor | Requests for each one needed | Rows for each one needed |
| --- | --- | --- | --- | --- |
| `uneven`, 40 seeds, all orders | 0.94%, 0.81% | 1.10, 1.04 | 1.6, 1.6 | 3.6, 4.0 |
| Insertions before offsets | 16.2%, 0.9% | 2.00, 1.08 | 1.2, 1.5 | 2.4, 10.8 |
| The same with opaque cursors | 16.2%, 0.9% | 2.00, 1.08 | 2.1, 2.2 | 3.9, 12.7 |
| The same with offsets and no order | 18.7%, 2.0% | 2.00, 1.60 | 1.2, 1.6 | 3.1, 11.8 |
| Deletions before offsets | 10.3%, 0.8% | 2.00, 1.07 | 1.5, 1.5 | 11.2, 10.5 |
| Fixed pages without an order | 32.9%, 0% | 2.00, 1.00 | 1.4, 1.3 | 7.9, 7.5 |
| 4 short sources, `newest` with a date range | 4.7%, 0.5% | 2.00, 1.02 | 1.1, 1.6 | 7.5, 19.5 |
| 40 short sources, the same | 7.1%, 1.5% | 1.85, 1.48 | 1.2, 1.8 | 33, 100 |
| 40 short sources, `interleave` | 12.9%, 6.4% | 2.00, 2.00 | 1.4, 1.8 | 7.1, 23.4 |

Real processes ran on 8 cores of a busy machine, with two nodes, for 8 s on each of the seeds 101 to 103.

| Workload | Late by a further round trip | p99 over the floor | Requests a page | KB a page |
| --- | --- | --- | --- | --- |
| Arrivals at 6 of 24 sources, which have offsets | 19.1 to 19.4%, 2.2 to 2.6% | 3.01 to 3.02, 2.02 to 2.09 | 8.4, 8.9 | 228, 478 |
| `short-pages` with 300 readers who pause | 10.2 to 11.6%, 6.1% | 1.97 to 1.99, 1.56 to 1.60 | 8.0, 10.5 | 159, 692 |
| `short-pages` with 200 readers who do not, one run | 9.6%, 10.7% | 1.94, 1.99 | 7.2, 7.3 | 167, 164 |

The arrivals begin with the measurement. In an earlier run with a history, 8 of the 1,242 pages after their first three seconds were late.

## What lost

| Attempt | Result |
| --- | --- |
| Send the longest fallback early at any load, as in the commit "Repeat a shifted or very short first read with a greater limit" | The readers without pauses took 785 KB a page and saturated the cores. The p99 was 1.72, but 16.5% of the pages were late instead of 9.6%. |
| Send it up to a budget, as in "Keep the overlap nearest to a position, and bound the longest fallbacks" | 260 KB a page, for a p99 of 1.98. Now a node whose demand exceeds 64 MiB/s sends none. |
| A last fallback from 1.25 times the limit on, removed in "Require twice the limit of every fallback that repeats a read" | It exceeded the requests of `TestWalksKeepTheRecordedOrderAndCost` by 0.9%. |

## What stands in the way

- **A short reply takes bytes or a round trip.** If a share p of the replies has a uniformly random part of the limit L, then a read that needs n rows is too short with a probability of p·n/L. The floor
  has L at the maximum M, so p·n·(1/L − 1/M) of the reads are late. With 20 sources in a page and p = 0.2, less than 1% needs nearly full replies of all of them. A second request does not help: its
  opaque cursor or its key comes only from the first reply.
- **A node learns each source from one late page.** Tokens must be equal on all nodes, so what a node knows cannot go into one. This accounts for about half of the late pages in the interleave of 40 short sources:
  with ten times the walks, an earlier step had 3.0% instead of 8.0%.
- **Deletions before an opaque cursor that hides an offset** leave 14% late. The unread rows then precede the only cursor that the token has, and no earlier one can be computed.
  Every first request therefore misses them, unless it starts at the first row. Only a cursor that lags in every walk would avoid that, at the cost of rows from every such source.
- **An empty reply** gives the only cursor that leads past it, so it costs any reader a round trip. A lagging cursor meets it on other pages than the floor does.
- **Opaque cursors without ranges** already take two requests for each one needed, since one of them moves the cursor. Their fallbacks bring that to 2.1 to 2.4.
- **Short fixed pages** have no greater limit to ask for. Without ranges, 2 to 8% of their pages stay late.
- **Forecasts** cause over a third of what is left in `uneven`: the end of one of two or three sources, and bursts in a time order.
