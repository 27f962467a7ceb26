# Congestion windows of sources that are read directly

## Problem

Over 60 uneven sources on real TCP, the p99 of a resume was 3.1 to 8.7 times its floor ([the third table](where-the-time-goes.md#the-third-table)). A reply above 14 KB takes two to four round trips on a
connection that has been idle, and Linux halves a window 200 ms after a reply unless a request follows.

The runs below have real nodes and sources in one network namespace, with CUBIC, an MTU of 1,500 and a relay that delays each packet, as in [the entry on slow start](slow-start.md). Unless a row says otherwise, they have the main job over the preset `random` with
seed 901, on 10 nodes. They have 2,000 or 2,500 walks, since the machine was too busy for 5,000. A source then gets half the fleet's rate, which keeps fewer windows open. Each figure is one run, and the counts are more reliable than the times.

## Where the late pages were

Of 3,144 pages, 468 took over 450 ms. Three quarters of those had waited for one large reply, 14% for a second request after a short reply, and 9% for a connection with an open window.

About half were on sources with fixed pages of 25 to 125 KB. Most others were on sources with opaque cursors, whose replies for `newest` had 15 to 25 KB or whose rows had 8 KB. Only one in eight was on a source with offsets.
Sources with HTTP/2 were seldom late, since their replies share a window.

## Decision

- **One owner receives a source's large replies.** A pool can keep about as many windows open as it has requests in a round trip and 200 ms, so its misses fall quickly as its rate rises. The two standbys had each taken a third.
  They now share a source only above 400 requests or 16 MiB a second, or half of a pool's connections, which each node estimates from its own reads and the size of the fleet.
- **An HTTP/1.1 pool computes the window of each connection** by the rules of Linux, and learns the bytes on the wire for each byte that the engine predicts. A reply takes the connection that has been idle longest among those that hold it.
  Of 5,408 replies that should have fitted, 6 did not. The pool used to know only whether a connection had been fast.
- **A request waits for a busy connection** only if that should take under a third of the time that it saves. The saving is measured, so nothing waits on a link without slow start. Each busy connection used to admit a waiter for 1.5 round trips,
  which made a standing queue that no further window relieved. That is the likely reason why [a single owner had lost before](slow-start.md#sources-that-are-read-directly).
- **A reply counts as large from 8 KiB.** One of 8 to 14 KB opens its window to twice its size, which the next one of 20 KB needs. It goes directly once the source needs a second owner, or the node sends 1,000 reads a second for each processor.
- **A reply that must open a window is hedged,** if it needs three round trips or more and an open window will soon be free. The slow reply is drained, so its window opens too. This applies only to pages of sources without `limits`
  whose reads take one request, and to at most 15% of their large replies. It stops while bodies take an eighth of a round trip longer than their slow start.
- **A small read goes through the owner if it would wait for a handshake.** A node of a large fleet keeps two or three connections to a source. Once the source needs a second owner or the node is busy, the node dials instead.

The bounds on connections, a node's reads and a link's congestion came from [an independent test](../bugs/operations/one-owner-and-hedges-lower-the-peak.md), after the measurements below.

No request changes, so no page or token can.

| Version | Walks | p90, ms | p99, ms | Pages over 610 ms that waited for one reply or a connection |
| --- | --- | --- | --- | --- |
| before | 2,000 | 534; 492 | 794; 798 | 3.2%; 3.0% |
| one owner, computed windows and the shorter wait | 2,000 | 420 | 631 | 1.3% |
| and large from 8 KiB | 2,000 | 369 | 638 | 1.5% |
| the same; seed 901 and seed 2 | 2,500 | 373; 361 | 795; 629 | 1.7%; 1.0% |
| and hedges | 2,500 | 380; 320 | 644; 592 | 0.9%; 0.5% |

The hedges changed the requests by under 1% and the bytes by about 1%. The three changes of the second row were not measured apart on real TCP.

With 40 nodes at the fleet's 4 pages a second each, 31 of 3,034 pages had waited for a handshake before, 28 of 3,062 with the second and third rows, and none of 3,047 with the reads through the owner.

The final comparison is one commit with and without these changes, alternately, at 2,500 walks. Seed 101 was not used for tuning. Each cell has the p99 over the floor of the interleave and of `newest`, and U is an unserved page.
Other jobs raised the machine's load average to between 50 and 310, and the whole second round lacked CPU time.

| Seed | Build | First round | Second | Third |
| --- | --- | --- | --- | --- |
| 101 | without | 1.96; 2.01 | U; U | 2.04; 2.14 |
| 101 | with | 1.52; 2.00 | U; U | 1.75; 2.34 |
| 901 | without | 3.56; 4.57 | 7.80; 9.76 | 6.00; 7.96 |
| 901 | with | 2.10; 1.96 | U; U | 2.65; 2.66 |

The runs of seed 901 without the changes were disturbed too, since two earlier ones with 2,000 walks had 2.32 and 2.63. The requests a page differ by under 2% and the bytes by under 4%, except in the second round. The sources accepted a quarter to a half as many new connections,
but the busiest one of seed 101 had 242 and 285 open, against 195 and 185. Scans of 12 sources over HTTP/1.1 were level: their median was 584 and 1,189 ms against 701 and 985, and their slowest page 2.0 and 3.7 s against 1.3 and 4.1.

## Options that lost

The model in `http1_window_test.go` gave the next table, with replies of 50 KB at 230 ms, 30% of the arrivals in pairs, and a rate that varies by a quarter. Each cell has the percentages above 1.3 and above 2.2 round trips.

| Wait, as a part of the saving | Hedges | 15 requests a second | 45 | 100 |
| --- | --- | --- | --- | --- |
| a half | none | 40; 6.0 | 40; 2.9 | 40; 2.2 |
| a third (kept where no hedge is allowed) | none | 30; 7.3 | 23; 3.6 | 23; 2.1 |
| a fifth | none | 23; 8.9 | 12; 4.6 | 9; 3.0 |
| a third | 7 to 8% | 31; 4.0 | 27; 1.7 | 25; 0.3 |
| a fifth (kept) | 12% | 28; 3.3 | 20; 0.9 | 18; 0.1 |
| a fifth, and hedges of two round trips too | 15 to 20% | 28; 3.3 | 17; 0.5 | 18; 0.3 |

| Option | Result |
| --- | --- |
| Dividing a demand into offsets or ranges that each fit an initial window | Not built. A fixed page cannot be divided, and an opaque cursor only by guessing the times of its rows. Within twice the requests, a reply has two parts and so 28 KB, while the late replies with offsets had 40 to 110 KB. The parts would also have to follow from the token, which knows no row's size. |
| A hedge only when a window becomes idle that no request waits for | It added about 20 hedges to 15,000 large replies, since a burst leaves no such window. |
| Opening a window once the recent waits add up to its cost | No gain over a fixed part of the saving, in a simpler model. |
| A window counts as small after one extra round trip on a socket that has lost a packet | At 0.3% loss, 445 pages over 610 ms had waited for one reply, against 425 without the rule. |
| Small replies on open windows, to keep them open | Removed without a measurement of its own. Linux also shrinks a window that a reply leaves unused, and the connection is busy meanwhile. |
| Pipelining on HTTP/1.1 | Not built. One slow query would delay those behind it, and RFC 9112 advises against pipelining after a POST. |
| The standbys share a source only from 40 MiB a second | On a busy machine, an owner with two processors fell behind on the compressed rows of its sources. |

## What stands in the way

- **Two round trips to the farthest sources are just above twice the floor,** and about 1% of the pages take them. A short reply causes half of those, or more.
- **A source with few large replies** has no open window, whichever node sends them. So does a rare reply that is far above its source's usual size.
- **At 0.3% loss the p99 is unchanged,** at 5 times the floor in the interleave and 7 in `newest`, although the median fell from 1.16 to 1.02 and from 1.86 to 1.56. Two runs with 2,000 walks on a busier machine had a p99 that was 14 to 26% higher than before.
  The late pages wait for replies of 100 KB to 1 MB, most of them on HTTP/2.
- **A source that compresses 1 MB for each request,** as one of seed 3 does, makes the p99 15 to 22 times the floor, before and after. It appears to be short of CPU.
- **The number of owners follows the requests, and not an owner's CPU time.** In a small fleet, one node can own several costly sources. That may explain why only the new build left pages unserved in the second round of seed 901, which was not isolated.
- **A page still fetches six times the rows that it needs,** most of them in fixed pages and for the horizon of `newest`. That was not changed.

The question for the next run at full size is whether the fleet's higher rate at each owner brings the p99 to twice the floor, and whether any owner is then short of CPU.
