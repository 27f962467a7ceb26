# Overload through gateways

## Problem

At full size, an open loop got 2,650 pages/s at 3,000 offered and 320 at 9,900, and served pages took up to 12 s. `workloads/overload-sites.yaml` shows the delay with six nodes and three
gateways of one core each. There were three causes.

- **A page needs all of its sites,** and each gateway refused at random. So each worked for pages that another had refused.
- **A node took a refusal for a quota.** It paused all requests to the site for 200 ms or more, queued them for up to 4 s, and repeated each three times. The gateways were a fifth idle meanwhile.
- **A source with replies of 1.6 MB caused no lag.** Its replies waited for a slot to be parsed in (278 goroutines in one profile), until they held the gateway's memory. The refusals for memory then paused the site.

## Decision

- **A page has one rank, and every gateway refuses the highest first.** The rank is uniform up to the caller's recent CPU time on the node, so a light caller passes. A gateway decodes the request before its
  gate, since the rank and the sources are in the body. While it sheds, its queue holds 100 ms.
- **The refusal of a page is final,** and pauses nothing. A page's later site requests, exports and counts have rank zero. They are refused last, and are repeated.
- **A node keeps a bound on the ranks for each site** (`site.Throttle`), and refuses a page above it before it asks any site. The bound follows the share of the refusals, and aims at 10%.
- **A costly source is refused alone.** One that takes over a third of the CPU time is a caller of its own in the gate's fair queue. One whose streams hold over 512 KiB leases that much, under its own account, and has
  at most 96 streams of pages in flight. A source with over 64 streams, of which a quarter wait for memory or for the parser, gets no more. None of these refusals lowers the site's bound.
- **A busy gateway saves CPU time.** It sends no early hedge, and while it sheds it compresses with S2 instead of zstd. The gain of these two was not measured apart.

## Results

These are three runs each on 20 idle cores. The ramp rises from 500 to 3,000 pages/s in 15 s, and *served* is the mean of its last 8 s, by the second in which a page was asked for. That favours `75e3c777`, which served
many of those pages after the ramp had ended. The peak is that of 375 walks in a closed loop. The ramps of the two builds come from different series.

| `overload-sites.yaml` | Peak, pages/s | Served at about 3 to 4 times the peak | Median of served pages of the interleave, ms | p99 |
| --- | --- | --- | --- | --- |
| `75e3c777` | 647; 675; 669 | 562; 580; 742 | 5,584; 5,059; 4,255 | 7,414; 7,224; 6,381 |
| `e1adfaf4` | 676; 664; 627 | 586; 579; 585, or 87 to 93% | 406; 446; 414 | 784; 816; 800 |

The worst single second still served only 261 pages. The p99 is 2.6 times the floor, against a node's target of 1.5. It includes the half second for which a gateway queues before it begins to shed.

`workloads/costly-source.yaml` offers up to 800 pages/s that need such a source, beside 100 that do not. None of the latter was refused in any run. Times are in ms.

| Build | p99 of the other sources' pages | Costly pages served | Their median | Their p99 |
| --- | --- | --- | --- | --- |
| `75e3c777` | 1,464; 1,553; 1,596 | 2,625; 2,594; 2,789 | 1,749; 1,886; 1,329 | 3,285; 3,452; 3,279 |
| with the bound on the parser's backlog (`354091dd` before a rebase) | 1,634; 808; 969 | 2,474; 2,374; 2,592 | 1,462; 612; 457 | 3,570; 1,592; 1,766 |
| with the lease and the bound of 96 too (`e1adfaf4`) | 383; 375; 390 | 2,705; 2,828; 2,553 | 538; 486; 522 | 1,066; 809; 905 |

[The runs at full size](where-the-time-goes.md) have the same builds on separate machines.

## The node's bound

| Design | Served in the last seconds of a ramp, pages/s, three runs | Verdict |
| --- | --- | --- |
| none, so that only the gateways refuse | 417; 557; 589 | Most refused pages had already cost another site its work. |
| the least refused rank (`c5cb301a`), on a ramp to 2,000 | 297; 350; 461 | A gateway that begins to shed refuses its whole queue. The bounds fell to a fraction, expired, and let everything through. |
| the mean of the refused ranks (`689f3fbe`, replaced by `24f85473`) | 663; 668; 741 | At full size its throughput swung between 45 and 97% of the peak. |
| the share of the refusals | above | **Chosen.** |

The first and the third row are one series, whose machine ran nothing beside it. A later series of the third had 663, 613 and 618. So three gateways do not separate the last two designs. A simulation does. It had the real gate
on a fake clock, with a pause of 40 ms about twice a second at each gateway, and ran once for each cell. A cell is the pages served, and in parentheses those sent to the sites, in percent of the capacity.

| Design | 6 nodes, 3 sites, 3 times the capacity | The same, 10 times | 100 nodes, 5 of 10 sites a page, 3 times | All 10 sites |
| --- | --- | --- | --- | --- |
| the mean | 85 (119) | 69 (138) | 73 (209) | 69 (210) |
| **the share, with a gain of 0.4** | 83 (98) | 82 (93) | 79 (109) | 76 (107) |
| a gain of 0.7 | 80 (99) | 76 (94) | 79 (105) | 78 (105) |
| a gain of 0.4, and a queue of 200 ms at the gateway | 84 (101) | 83 (100) | 79 (108) | 78 (107) |

A window of requests in flight for each site was rejected without a run. Each of 200 nodes has only a few in flight, and windows do not make different sites refuse the same pages.

## Failures that overload caused

- **`internal_error`.** The one page that got it ran on `19c98726`, which lacked `ecb161ac`: a stripe that was cut before the others began returned an unclassified error. That is the likely cause, since the log is lost. A reading of
  every error between the site client and the handler found no other path. Nor did 9,800 pages under overload, with small memory limits, 0.5% loss, and replicas that were killed and frozen.
  Nor did two later runs of about 37,000 requests each, at up to five times the capacity, with two replicas killed and one frozen, without loss and with 1%.
- **`invalid_response` for a healthy source.** One gateway cut 65 streams of one source. Its reader of that HTTP/2 connection had probably stalled past the timeout of a PING. A connection with unread input no longer counts as dead.
- **A source that one replica could reach was named.** The other replica was late with its first replies, and so counted as down. It is now asked anyway, and a late request goes to a replica that has failed to reach
  its sources only after 2 s. With 12 copies of the test on three cores, 6 of 41 runs failed before, 1 of 62 with the first change, and none of 87 with both.
- **Refusals at a sixth of the CPU.** One long sample of the probe filled a whole interval, and so counted as a standing lag. The rate now falls only after two in a row. That was not measured apart.

## What stands in the way

Later work has reduced [the cost of such a source](costly-sources.md), [the wait for a saturated one](../bugs/gateway/gateway-queues-for-saturated-source.md) and
[the unleased buffers](../bugs/gateway/gateway-blocks-exceed-memory-limit.md). This list describes `e1adfaf4`.

- A gateway learns of overload only from its own CPU, its memory and the size of the replies. The requests for a saturated source with small replies wait for up to `source_timeout`, as they do on a node.
- Pages for a costly source are refused at random and after a round trip, so their other sites work in vain.
- The bound of 96 also applies to a source that could serve more, such as a database that is read in pages of 1,000 rows.
- Connections take the memory of requests. At full size, 7,400 of them left a gateway 54 MB of its 512 MiB for replies.
- A gateway with a `memory_limit` of 128 MiB reached 206 to 217 MiB with 32 clients of rows of 200 to 750 KB, against 162 MiB on `75e3c777`. It keeps the default limit with 128 clients. The cause was not isolated.
  The buffers that encode and compress a block are not leased.

## A shorter wait before shedding

Four gateways with one core each got up to about four times their capacity, on a busy machine, in two alternating runs of each build.

| The queue may last | Served, pages/s | p99 of the served pages | The slowest |
| --- | --- | --- | --- |
| **500 ms** | 390; 535 | 1.15; 1.20 s | 1.7; 2.0 s |
| 150 ms | 415; 486 | 0.89; 0.96 s | 1.1; 1.2 s |

The shorter wait was not kept. It leaves the p99 at three times the floor, and by its definition refuses bursts that are now served within half a second.

An idle HTTP/1.1 connection took 20 KB of heap and stack, with or without TLS, so idle connections can take 30% of `memory_limit`. A bound of a quarter would be 6,250 connections at
the default limit, below the 7,400 that a gateway had at full size. It would add handshakes there, which one machine cannot measure, and was not made.
