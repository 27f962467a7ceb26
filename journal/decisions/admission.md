# Admission by CPU lag

## Problem

A node admitted pages by memory alone, after it had read the body and decoded the token. Memory admits about three times the pages
that a core can finish in one round trip, so the rest waited in the run queue. Their state fed the garbage collector, the limiter's
capacity fell, and each refusal cost a large part of a page. At three times its peak a node served 14 to 32% of its pushed pages, each
after about 10 s. Retries kept it in that state after the burst, and its health checks timed out.

## Choice

A gate (`internal/service/admission`) stands between authentication and the handler.

- **The signal** is the time of a byte through a pipe, times the process's CPU utilization. The pipe waits in the poller like a source's
  reply. The factor makes a pause or a busy neighbour count for nothing, so an idle node refuses nothing on a noisy machine.
- **A rate is controlled, not a number of pages in flight.** A source that hangs holds many pages and no CPU.
- **The rate is in estimated CPU time,** from the requests and rows of a caller's last pages. A caller of scans then does not get the
  number of turns of a caller of pushed pages.
- **Refusals need a long queue that has lasted.** Up to 64 clients wait and are never refused. While the gate sheds, its queue holds 25 ms of
  work, and the oldest waiter is the one refused, so an admitted page has hardly waited.

[A separate entry](format-6-figures.md#overload) has the results of 8c3b6679, and of 19c98726 for TLS with HTTP/1.1.

## Options tried

The first two ran once each on a shared machine whose speed varied by a factor of two. The others are runs of `BenchmarkOverload` on a
separate machine, one each unless noted. Equal runs differ by 20 points, so only large differences mean something. A pair of figures is the share of the
peak that was served at three times the peak, and the p99 over the floor.

| Option | Result | Verdict |
| --- | --- | --- |
| Refuse at once, with bounds on the lag of 3 and 20 ms | 400 clients that retry at once sent 5,000 requests/s and got 140 to 150 pages/s. Without a gate they got 580. | Refusals took the CPU. |
| Delay up to 512 refusals by 250 ms, with bounds of 10 and 50 ms | 300 such clients got 229 pages/s, with 820 refusals/s. | The delay was kept. Its gain was not measured apart from the bounds. |
| Lower the rate in proportion to the lag; bounds of 10 and 50 ms | pushed 78%, 1.80; mix 69%, 1.81 | The p99 is too high. |
| The same with 4 and 25 ms | pushed 87%, 1.56; mix 65%, 1.42, but 10% of the mix refused at 75% load | Too cautious. |
| 10 and 30 ms with smaller steps | pushed 101%, 1.34; mix 47%, 2.14 | These bounds were kept. Each scan cut the rate of a mix. |
| Keep the rate within 0.85 to 1.1 times the capacity of the last second | pushed 81 to 89%, 1.45 to 1.58; mix 55 to 65%, 1.86 to 2.23, in three runs | **Chosen.** |
| The same, but without the lower bound above 30 ms | Up to 36% refused at 75% load, while the host was busy | Dropped. |
| The same with 5 and 25 ms, and 0.9 to 1.0 times | pushed 67%, 1.47; mix 54%, 1.84 | Dropped. |
| Five times the bounds while nothing is refused (cb09e678), three runs | No peak rose beyond the noise. At ten times the peak, the p99 of the mix reached 4.7. | Reverted. |

The last option tested the guess that pacing explains the lower peak of scans, 15 to 17 pages/s against 22 to 29. They stayed at 14 to 18, so
the guess was probably wrong. The cause was not isolated; the builds also differ in their matcher.

## What limits it

- In a profile of one core under 5,000 requests/s, a refusal took about 0.1 ms, of which the handler had a fifth. The rest is net/http and
  the kernel. Nine refusals then cost about half of a pushed page, so 85% at ten times the peak is out of reach on this HTTP server.
- A later profile, on a shared machine, put a refusal at about 75 µs, of which a third is its write. Each cheaper page lowers the share, because ten times
  a higher peak is more refusals. Holding refusals for seconds would only throttle the benchmark's 8,000 walks, and was not built.

## The mix

A caller that mixed scans with pushed pages was charged the mean for each, and the lag of each scan then stopped all starts. A page is now charged again once its plan
is known, and above 30 ms of lag the starts slow in proportion instead of stopping. The first figures are of a simulated core with replies from 80 to 300 ms.

| Design | At 75% load | At three times the peak |
| --- | --- | --- |
| before, with 0.1 ms for each arrival; one run | 6% refused | 74% served, p99 665 ms |
| the charge by plan, likewise | none refused | 85%, 403 ms |
| the charge by plan, with free arrivals; means of five runs from here on | 2% refused, p99 620 ms | 87%, 380 ms |
| the same, with a stop only above 60 ms | none, 540 ms | 92%, 410 ms |
| the same, with a lower bound of 0.95 times the capacity | 3%, 620 ms | 84%, 380 ms |
| **the same, slowing in proportion** | none, 490 ms | 96%, 380 ms |

On an idle machine, side by side with the build before both changes (0435fe37), in three runs:

| Mix | Refused at 75% load, % | Served at 3 times, % | Served at 10 times, % |
| --- | --- | --- | --- |
| before | 0; 18; 0 | 54; 61; 69 | 26; 38; 48 |
| after | 0; 0; 0 | 72; 72; 73 | 63; 49; 52 |

The real node stays well below the simulated one, and the cause was not isolated. One run of pushed pages on the earlier build served 74 and 29%, which is within the range of the new one.

## TLS

With HTTP/2, TLS and sign-in change little up to three times the peak. At ten times, the node served 12 to 28%, and the cause was not isolated. With HTTP/1.1, each request that
finds no free connection opens one, and its RSA handshake precedes the gate. Two runs on the idle machine did not end in 100 s, and one failed. On a shared machine, one run each:

| Handshakes | Served at 3 times | At 10 times | Refused after a burst |
| --- | --- | --- | --- |
| unbounded | 9% | 5% | 96% |
| 150 a second and core from each address, while requests wait (kept) | 37% | 12% | 3% |

On the idle machine the paced node served 16 to 27% and 9 to 10%, and lost 16 to 90% after a burst, so the collapse remained. The guess that the memory of the waiting
handshakes caused it was wrong. In a profile, the paced handshakes took 53% of the CPU time, and 365 of the connections that they had opened only held a delayed refusal. So the client never had a free
connection, and dialed for every request.

Now no refusal is delayed while a handshake waits, and a shedding node makes 30 handshakes a second and core for each address. On a shared machine, one run each:

| Design | Handshakes, % of the CPU time | Served at 3 times |
| --- | --- | --- |
| before | 53 | 15% |
| both changes, with each handshake's time reserved on arrival | 38 | 46% |
| both, with the pace decided when a handshake's turn comes (kept) | 12 | 81% |

These are two series of three runs on 12 idle cores, while other benchmarks used the remaining 20. The second has the gate that ignores [a single stall](site-overload.md#failures-that-overload-caused). Whether that or the
machine made it worse was not separated.

| Build | Served at 3 times, % | p99 over the floor | Served at 10 times, % | Refused after a burst, % |
| --- | --- | --- | --- | --- |
| `354091dd` before a rebase | 54; 84; 82 | 2.0; 1.5; 1.6 | 6; 5; 5 | 0; 0; 5.8 |
| `e1adfaf4` | 57; 63; 54 | 1.9; 1.5; 1.8 | 7; 5; 5 | 0; 0; 0 |

A second caller lost 0 to 9% at three times the peak, and 63 to 81% at ten times. Ten times the peak still collapsed, and served less than the 9 to 10% before. It is over 8,000 requests a second, so at 0.1 ms
each the refusals alone take the core, and the client then dials again. Session resumption would not help, since the benchmark's client keeps no session. To stop accepting would save the handshakes' part only, and would hold
health checks in the same backlog. Neither was built.

## Ten times the peak

If a page takes the CPU time P and a refusal R, a core that is offered ten times its peak can serve at most (P − 10 R) / (P − R) of that peak. These runs were on a shared machine with a load of 50 to 100 on 32 cores,
where the peak was 340 to 680 pages/s. R is from a profile of each protocol, and the limit takes P as 1.6 to 2.2 ms.

| Clients | R | Limit | Served |
| --- | --- | --- | --- |
| TLS and HTTP/2 | 0.07 ms | 59 to 70% | 22 and 32% |
| TLS and HTTP/1.1, with a dial for each request | 0.10 to 0.12 ms, to accept and reset a connection | 27 to 57% | see below |

| Design for HTTP/1.1 | Served, % | The second caller lost, % |
| --- | --- | --- |
| before | 8; 3 | 75; 84 |
| Reset the excess connections at once | 11; 15; 13 | 75; 72; 75 |
| Leave them unread for 5 s | 17 | 66 |
| The same, and delay refusals | 67; 68 | 16; 19 |
| The same, but with at most 2,500 unread connections | 6; 8; 14 | 69; 78; 66 |
| **The same, with all spare descriptors, and the delay only above 2,048 of them** | 31; 71 | 25; 9 |

The delay works because the benchmark has at most 8,000 requests in flight, so a result can exceed the limit. A process with few descriptors is in the fifth row. The second caller asks for 5 pages a second beside 50 other users,
so it is refused whenever the node serves fewer than 255.

**HTTP/2 stays at a third to a half of its limit.** The profile showed the core a third idle: the lag of the refusals' bursts probably holds the rate at its lower bound. Raising that bound from 15 to 35% of the CPU time
served 27% in one run, with a p99 of 15 times the floor instead of 2.6, and was not kept. On a simulated core, bursts of 1,000 requests lower the result to 63% of the limit, against 90% without
bursts. `TestTenTimesThePeakLeavesTheThroughputThatRefusalsAllow` has that model, which explains only a part of the loss.

## Health checks and clients

The gate applies only to the routes that read sources, so a saturated node stays ready. With `8c3b6679`, two nodes behind the shipped HAProxy file got twice their capacity, and neither was marked down. The Kubernetes probes
were not run under overload. The Go client adds up to a second of jitter to `Retry-After`, and repeats at most 5 refusals a second after the first 20.

## Connection pools

Reads of PostgreSQL and IMAP without `limits` waited in the pool, in order of arrival, for up to 30 s. The scheduler now admits as many
requests of each priority as the pool has connections. Beside 30 requests a connection from one caller, the median of a second caller fell from 3.4 to
0.13 s on PostgreSQL, and from 3.8 to 0.16 s on Dovecot, in one run each on a shared machine.

Two options were rejected without a run. A default `max_concurrency` would change the plans of scans and the fleet's permits, and let long
scans take every slot. A fair order in the pool would repeat the scheduler's queue and its timeouts.

## Sources that queue

The pools of HTTP sources now bound the scheduler's queue in the same way. That alone does little, since a pool may have thousands of connections, and the
requests then queue in the source. So the scheduler cuts the pages in flight while the fastest of eight replies is late (`scheduler/congestion.go`).

A source of 100 requests a second got 70, then 200 for 12 s, then 70, from three nodes on an idle machine:

| Design | Slowest page | Usual latency again after the burst | Refused |
| --- | --- | --- | --- |
| d9fd47e2, on a shared machine | 13 s | about 45 s | none |
| the bound ends when one cut does not shorten the latency (8c3b6679) | 14.2 s | 40 s | 171 |
| it ends only after three steady rounds, two of which double it (kept) | 6.1 s | 20 s | 692 |

The first design worked on one node. With three, one took the queue that the others still fed for a slow source, and filled it. Ending the bound at one steady
round failed for six of eight seeds in the same way. A cut at the first late round refused 219 pages of a simulated source that had merely become 3 s slower, so a fall of the throughput now postpones it.
