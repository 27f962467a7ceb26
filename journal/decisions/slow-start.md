# Slow start, and the connections of a large fleet

## Problem

With 200 nodes and 20 sites on real TCP, the p99 of a resume was 5 to 16 times its floor, and one site accepted 2,800 to 3,700 connections a second
([where the time goes](where-the-time-goes.md)). [Stripes](packet-loss.md) should have hidden slow start, and did not.

The local runs below have real nodes, gateways and sources in one network namespace, with CUBIC and an MTU of 1,500. A relay on a TUN device delayed each packet and
swapped its addresses, so the kernel saw a long path. The relay is not in the repository. The machine was loaded, and each figure is one run, so the counts are more reliable than the times.

## Why stripes missed

The first set-up has 12 nodes at 4 pages a second each, as in the full fleet, and the 1,000 sources at 20 sites. Half of the replies have at most 4 KB, and one in a hundred has over 120 KB.

- **A link had one estimate of the size.** It gave 54% of the replies stripes, and still too few to those of a source with large rows.
- **Each link waited for a late reply** before it used stripes, and then for its connections. A node has 20 links, so that alone made more than 1% of the pages late.
- **A stall looked like a loss.** After one stall of the machine, a quarter of the replies on clean links had parity.
- **Warm connections were dialed again every 10 s.** A gateway closes one that has had no request, and only the connections for stripes sent a first one.

## Decision

- **The gateway states the sizes.** Each reply lists the recent peak of the bytes for each source and kind of demand, in 3 bytes each and for the 48 largest. A node adds up those of a request, and takes a
  stripe for each 10 KB. The peak of the whole replies tells it how many connections to open in advance.
- **The kernel says whether a gateway is distant.** A socket whose least round trip is 20 ms or more gets stripes from the start. The pauses of reads had also shown slow start on a busy process, and on links without any window.
- **On such a path, a late reply is a loss only if the socket has a trace of one:** a retransmission that was needed, or a packet out of order.
- **Health probes get no stripes,** and do not count in the sizes. They read whole replies of up to 250 KB.
- **Of two equal replicas, a request takes the one with fewer in flight,** so that two large replies rarely compete for one pool.

The predictors were compared on a trace of 5,731 replies. A miss is a reply with more than 13.5 KB in one stripe.

| Predictor | Misses: interleave, `newest` | Connections a reply |
| --- | --- | --- |
| The node's own peak for each source | 3, 8 | 1.6, 1.8 |
| The gateway's peak for each source, summed (kept) | 0, 0 | 1.7, 2.2 |
| The same, as the root of the summed squares | 0, 8 | 1.6, 1.5 |

| Version | Replies that did not fit their stripes, of about 5,800 | p99 of the interleave over its floor |
| --- | --- | --- |
| before | 72 | 2.08 |
| stated sizes, the kernel's round trip, and the budgets below | 9 | 1.60 |
| also no parity without a trace of a loss (`69f7df03`) | 0 | 1.20 |
| `645bfcee` | 0 | 1.13 |

The second run had a stall and the later ones perhaps none, so the gain of the third row is not isolated. On real machines, 50 nodes at 200 pages a second went from a p99 of 560 ms to 368 with `69f7df03`.

## The storm of connections

A gateway with the default `memory_limit` closes idle connections above 7,808, which is 39 for each of 200 nodes. Nodes kept 45 to 130, dialed the closed ones again, and so had others closed.
Their pools also grew with the gateway's delay, since they followed the requests in flight.

- A pool for stripes counts a reply for the time that a prompt one takes, and has no headroom of its own. Each stripe states the node's current share, of which the total is also bounded by the descriptors.
- That pool dials at most 32 connections, and then half a connection for each reply. It dials none while the link is slow or after a refusal, and keeps those that it has.
- A reply that never began, or was very late on a new connection, now counts toward a slow link. Before, a storm of new connections hid the overload.
- A refused request goes to another replica only if that has not refused in the last 5 s. An avoided replica gets a copy of one request in eight. Two a second had been the whole load of a quiet node.

The second set-up has 30 nodes, and one site whose two gateways share one core. The load rises from 30 to 300 pages a second, about twice what they can serve. A limit of 2,400 descriptors gives each node the 40 connections of the full fleet.

| Version | Dials a second, in each 5 s | Most connections | Unserved of 4,050 |
| --- | --- | --- | --- |
| before, with the guard of `11be7bbc` | 287 to 2,173 | 3,070 | 1,642 |
| the changes of `69f7df03` alone | 43 to 132 | 1,623 | 499 |

Without the limit on descriptors there was no storm, at up to 318 dials a second before and 220 after. The connections fell from 4,344 to 3,040, but 95 pages were unserved before and 580 after, and 196 with an intermediate version.
Other processes shared the gateways' core, so those counts do not compare builds. Both served about 230 pages for each second of the gateways' CPU.

A tenth of `workloads/full-size.yaml` on emulated links opened 144 connections to the gateways in its measurement, against 603. The most open ones at a gateway stayed at 165 to 170. The full size was not tried on one machine.

## Options that lost

The second and third rows are three runs of the benchmark of `scripts/compare-redundancy` on an idle machine, with `-design whole` and `-congestion-control`.

| Option | Result |
| --- | --- |
| `tcp_slow_start_after_idle=0` at the sites | The p99 on real machines was 554 ms against 560. A connection that carries small replies never opens its window. |
| BBR at the gateway, which does not restart after a pause | It paces each reply. Pages of six replies of 40 to 100 KB had a p50 of 1.39 and a p99 of 1.58 to 1.60 times the floor. CUBIC had 3.02 and 3.44 to 4.01, and stripes 1.03 and 1.05 to 1.07. |
| `initcwnd 100` and `initrwnd 100` on the routes | The same pages had 1.02 and 1.03 to 1.04, for 60% of the CPU of stripes. It is a setting of the hosts, which a process cannot make for its own sockets. |
| Requests that wait at the gateway, for it to answer with the overflow of a reply | Not built. It needs no prediction, but as many connections, and each proxy's timeout would end the requests. |

## Sources that are read directly

[A later entry](direct-windows.md) replaces the choice that this section describes.

A node cannot divide the reply of a source. It can only choose a connection whose window is still open, and Linux halves one after 200 ms without a request.
One pool read replies of 18 to 60 KB at 230 ms, over HTTP/1.1. Each cell has the share of replies above 1.3 round trips.

| Choice among the open windows | 1.5 requests a second | 4 | 13 | 40 |
| --- | --- | --- | --- | --- |
| The most recent one | 69% | 47% | 25% | 15% |
| The one that would shrink next (kept) | 70% | 46% | 26% | 8% |
| The most recent one, with a shorter queue for busy ones | 69% | 49% | 20% | 11% |
| Both changes | 70% | 47% | 16% | 5% |
| The one that would shrink next, with no queue | 70% | 49% | 19% | 8% |

A shorter queue opens more windows, which takes three round trips each, so the p99 at 40 a second was 3.0 round trips against 2.0. With 10 nodes and the 60 uneven sources at 235 pages a second, the kept choice lowered the
resumes of the interleave that were late for a source from 23% to 19%, and those of `newest` from 54% to 46%. The p99 stayed at 2.6 times the floor.

Sending all large replies through the first owner, and not through its standbys too, triples the rate of a pool. It made 38% and 52% of the resumes late in two runs, mostly before the header. The cause was not isolated.

## What stands in the way

- **A direct source with few large replies** has closed windows, as the first two columns show. Only requests that nobody needs would keep them open. Such a source needs a gateway, compression or a larger initial window.
- **A reply above about 220 KB** exceeds 16 initial windows, and one of the 1,000 sources sends such replies.
- **The pool for whole replies still grows with a gateway's delay,** up to 64 connections a node. With 200 nodes at 13 times the main load, the median site accepted 408 connections a second, and 2,300 in its worst 2 s.
  At the main load it accepted 102. A request that waited for a busy connection instead could wait behind an export.
- **The connections for stripes take memory that replies lack in an overload.** The busiest gateway had 7,400 descriptors, and 72 MB of stacks.
- **A proxy on the node's side of the WAN hides the distance,** so large replies are then not divided. Neither are they on a node that does not run Linux.
