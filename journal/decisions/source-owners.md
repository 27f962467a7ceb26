# Source owners

## Problem

With 200 nodes that each talk to each source, a source had about 790 connections that were nearly always idle, so a scan
took four round trips of slow start. A node's share of a quota was 1/200, and PostgreSQL's and Dovecot's connections did not
suffice for the fleet.

## Set-up

Virtual machines whose traffic runs through tunnels on their own cores, MTU 1,500, default sysctls, 60 simulated sources in
six sites 80 to 300 ms away, gzip. Processors differ by up to a factor of two. No page was wrong in any run.

- **Shared:** 9 engine machines of 8 cores with 45 to 198 engine processes, 12 source machines. Two to four variants ran at
  the same time on separate ports, so they met the same noise.
- **Dedicated:** 171 engine machines of 1 core, 60 source machines of 2 cores, 24 load machines. The tunnel takes about twice
  the CPU time of the engine there, so every packet is dear.
- **Think:** 1,000 pushed walks and 30 on a 1-in-500 scan, think time 2 to 10 s, 30 s. A run has about 140 scans, so their p99
  is the second slowest page. **Peak:** 4,900 and 100 walks without think time, 15 s.

Latencies are in ms. Each figure is one run.

## Results

Think, token format 2, HTTP/2, beside or next to `474762e` on HTTP/1.1 (both with TLS where it says so). Pushed p99; scans p50 / p99;
most connections at one source.

| Set-up | Sender, loss | `474762e` | With `peers` |
| --- | --- | --- | --- |
| dedicated | CUBIC | 339; 1,265 / 1,556; 977 | 326; 344 / 471; 148 |
| dedicated | BBR | not run | 371; 436 / 955; 150 |
| dedicated, before small requests got idle connections | CUBIC | | 432; 355 / 515; 72 |
| shared, 198 engines, likewise before | CUBIC | 416; 1,257 / 1,592; 796 | 493; 351 / 535; 36 |
| | CUBIC, TLS | 360; 1,260 / 1,684; 792 | 521; 353 / 523; 36 |
| | BBR | 385; 1,312 / 1,492; 797 | 538; 388 / 860; 41 |
| | BBR, TLS | 391; 1,736 / 1,966; 792 | 563; 401 / 892; 37 |
| | CUBIC, 0.3% from the sources | 692; 1,871 / 3,413; 796 | 580; 1,242 / 3,628; 45 |
| | BBR, 0.3% from the sources | 648; 1,358 / 1,958; 800 | 615; 705 / 2,606; 42 |

On the dedicated machines the connections include those of nodes that had stood in for a busy owner while the walks sought their
start pages, which stay for 30 s. The targets were 345; 380 / 600; 64, and with loss 600 and 1,300. BBR's slow scans probably
come from its pacing and its periodic probe of the round trip, which was not isolated.

One run on 900 machines (816 engines) is no measurement: the network reported missing links at five nodes, and only 6 of 24 load
machines finished. Those saw pushed pages at 303 / 7,083, scans at 772 / 4,687, no refusal, and 305 connections at a source.
What grows with the fleet is the links: each owner and standby has one from every node, all opened at the start, and that may
be what overloaded those nodes.

## The hop

| Question | Chosen | Why |
| --- | --- | --- |
| transport | frames over one TLS connection for each pair of nodes, with joined writes | HTTP/2 of net/http costs 125 µs a request on the client alone ([source-transport.md](source-transport.md)) |
| encoding | `structcodec`, by reflection | JSON changes invalid UTF-8 and years above 9999, and a hand-written codec would lose the next attribute of a predicate |
| who filters | the owner, which keeps a row's id, time and key | a tenth of the bytes. The client pads the row to its length and filters again, so no limit or token can see the hop. Not measured against filtering at the client |
| sharing of requests | only while queued | a reply that is already on its way can be older than the request that joins it, which breaks a second read that checks for shifted rows. It would also flatter these runs, whose walks share pages |
| liveness | a ping with a request on a quiet link, and when a reply is overdue | heartbeats on 12,000 links would outnumber the requests (calculated) |
| placement | rendezvous hashing with bounded loads | plain hashing gives some of 200 nodes three sources |

## Congestion windows

Think, shared, 63 engines, the engine of token format 1; scans p50 / p99. The switches are in commit `6bb4eea`, and the pool on
net/http's HTTP/2 in `540982e`.

| Owner's pool | CUBIC | BBR |
| --- | --- | --- |
| HTTP/2, large replies spread like small ones | 1,062 / 1,272 | |
| to the fastest connection | 495 / 1,232 | 374 / 963 |
| and PINGs, but its estimate ages as if idle | 351 / 1,100; 354 / 906 | 396 / 839; 375 / 917 |
| and no ageing while pinged | 349 / 418; 343 / 568 | 456 / 982; 443 / 741 |
| and sharing costs the square root of the load (kept) | | 393 / 778 |
| net/http's client, every connection always pinged | 344 / 382; 344 / 394 | |
| HTTP/1.1, the most recent connection | 1,075 / 1,534 | 501 / 1,222 |
| waits for a busy open window | 680 / 1,682; 910 / 1,711 | 666 / 1,095; 694 / 1,706 |
| and small replies keep it open (kept) | 627 / 1,249 | 573 / 1,696 |

The guess was that PINGs would gain little, since Linux also shrinks the window of a connection that does not fill it. They
gained the most. Pinging every connection for ever was as fast, but is not what a client should do to a server.

At 0.3% loss each way, replacing a connection that has become slower than a new one gave 1,230 / 3,355 against 1,329 / 4,225
(CUBIC) and 699 / 1,431 against 745 / 2,828 (BBR). A CUBIC connection that loses a packet early carries about 10 packets a
round trip, so only replies below that size would reach 1,300 ms. That takes six times the requests, and was not built.

**Small replies need a window too.** With token format 2 a page sends two requests to some sources at once, and 2% of pushed
pages took a second round trip, on real links only: p99 432 to 563. Wrong guesses were the engine's forecast, loss on the hop
and the load generator's scrapes. The server writes a small reply as about five packets, and two on one quiet connection exceed
the initial window. Without scans: 523 with batching, 505 without PINGs, 363 without batching, 337 over HTTP/1.1, 325 without
`peers`. Small requests now get idle connections.

## Cheap pages: through the owner or direct

Peak, dedicated, CUBIC:

| Design | Pushed pages/s | p50 / p99 | Scans/s | Refused |
| --- | --- | --- | --- | --- |
| `474762e` | 12,505 | 319 / 1,039 | 47 | 0 |
| everything through owners | 4,540; 4,998 | 914 / 3,339; 875 / 2,562 | 23; 28 | 0 |
| a node's surplus goes directly | 8,804 | 327 / 2,463 | 30 | 35 |
| nearly all goes directly; up to 8 owners for the scans | 8,660 | 329 / 2,883 | 27 | 597 |
| and scans wait a whole timeout before they pass the gate | 11,235 | 319 / 2,691 | 17 | 912 |
| and scans go directly on one processor; a failed direct request asks the owner | 8,866; 9,482 | 353 / 3,230; 388 / 1,548 | 29; 51 | 16; 4 |
| `474762e`, between those two | 13,577 | 309 / 1,043 | 57 | 0 |

The target of 450 is missed, and **at this load `peers` is slower than `474762e`**. The last three runs overlapped the start of
further machines. Afterwards the direct path was changed to call the connector in line, which was measured on one machine only.

The owners' machines were 0% idle while their engines used 30%, and a cost model of 150 µs a request never asked for a second
owner. More owners only spread the saturation. Scans did not yield either: a bulk request passed the gate after a third of
its timeout, which a closed loop of 100 scans turns into no limit at all.

## One HTTP client

All HTTP sources now use `httppool`; only OAuth 2 token requests use net/http's transport. 5,000 walks without think time, 4
nodes, HTTP/2 sources, one quiet 32-core machine, three alternating runs of 6 s at commit `4acf663`:

| Build | Pages/s | CPU a page, µs | Served, p99 | Refused |
| --- | --- | --- | --- | --- |
| `474762e` | 9,381; 9,129; 8,915 | 1,802; 1,890; 1,870 | 1,096; 1,194; 1,358 | 5 to 6% |
| own HTTP/2 streams, no `peers` | 11,359; 10,729; 10,969 | 1,421; 1,466; 1,430 | 928; 1,082; 985 | 2% |
| the same, every request through an owner | 8,902; 8,227; 8,452 | 2,100; 2,187; 2,162 | 927; 1,042; 903 | 4 to 5% |

With token format 2 and the direct path, the same load ran only on a machine whose load average was 65 to 145, where pages a second
mean little (3,700 to 5,500 for all builds). CPU a page was 1,819 and 1,727 µs for `474762e`, 2,012, 1,945 and 1,962 with `peers`, and
1,925 without. So the hop's cost is gone, but so is the gain above. Whether the new engine or the 24 connections for small replies,
which join fewer writes, took it was not isolated.

The profile at `4acf663` is flat: system calls 13%, garbage collection 16%, the HTTP server and the engine 26%, and no part of the hop above
7%. [The roofline](roofline.md) still holds: 500 µs needs a design without a goroutine for each request.

## Failures

Shared, 198 engines, 1,900 pages/s, a third of the engines affected for 8 s, clients only at the others. Pushed p99 in the
worst second, then in the next:

| Fault | First version | With six witnesses and two standbys |
| --- | --- | --- |
| paused | 1,914, 1,068 | 1,952, 568 |
| cut off from everything | 1,244, 631; 179 refusals on healing | 1,046, 859; 142 refusals on healing |
| cut off from the sources only | nearly all pages refused | no refusal, p99 5,351 |
| reloaded with other settings | 963 | 1,022 |
| killed | 2,101, 530 | 1,862, 642 |

Both histories (6 million rows each) broke no promise. The refusals named healthy sources, for three reasons. One successor
is no witness, since it is often cut off too. On the minority side the reachable witnesses all fail, so a node now counts how
much of the fleet it reaches. And the 5 s came from the latency of an old probe, which hid the next hang.

After those fixes, one run at 11,000 pages/s on the dedicated machines paused, cut off and killed a third of them. The 114 that
took the clients were already overloaded, with a p99 of about 2 s before the first fault and up to 17 s later, and a saturated
node reported timeouts of sources. The histories of 17 load machines (20 million rows) broke no promise. The partition from the
sources alone was not repeated on real machines; `isolation_test.go` covers it.

The first second misses 700 ms: a reply that was due is lost, the ping takes 50 ms, and the successor needs a round trip, one
more without a connection, and more while its windows open.

## A source that hangs

Refused pages took 5,005 ms (p50) at `474762e`, and now 461, with a p99 of 498. Incomplete pages went from 5,176 to 636: after
the short wait, the rows that replace the source's take a round trip of their own. The first threshold, 0.7 s, refused 1.3%
of pages on saturated OpenSearch servers with a `source_timeout` of 30 s, so it now scales with the timeout. Counting cancelled
requests as evidence caused a false hang in the engine's simulation.

## Limits of a source

`go test -tags connectors ./internal/service/node -run TestFleet -fleet-size 200`: 300 users drove a quota of 10 a second at
39 requests in 3.7 s. Ten PostgreSQL tables took 64 connections, and six Dovecot folders were paged by 20 users, without a refusal.

With rows of 100 KB, 100 users took a node with `peers` to 1.0 GiB of 512 MiB, in HTTP/2 stream buffers and chunks. With both
bounded it was 475 MiB, but 0.8 pages/s, since replies failed for memory after the source had sent them. Admitting requests by
their expected size gave 10.4 pages/s, against 4.9 without `peers` on the same loaded machine.

## Limits while the owner changes

A candidate that stands in for the owner asks the earlier candidates for a permit before each request, and the first that
answers counts the request against `limits`. A node that is silent loses its permits.

A node that gets no such answer, like the owner itself, needs *votes*. Up to 12 nodes have one vote each for a source, and lease
it to one node at a time, for a second. A node may use the fraction of `limits` that it holds of the votes. Nodes that refuse
connections do not count. So the limits hold through restarts, pauses, partitions, reloads and key rotations, at this price:

| Case | Effect on a source with `limits` |
| --- | --- |
| A busy owner is killed. | Under `max_concurrency`, its successor first waits twice the source's latency. |
| An owner gets `SIGTERM`. | Its drain also waits for the requests that other nodes send with its permits. |
| A node is paused or cut off. | The others leave its fraction unused. With one of three nodes silent, `max_concurrency: 4` allows them 2 requests. Remove a lost machine from `peers`. |
| All 12 candidates are down. | The running node that follows them in the same order gives the permits. If they are silent, it allows one request at a time and a twelfth of the rate. |
| A page times out behind the wait for another node's permit, or waiting for such a fraction of `max_concurrency`, or of a rate that would otherwise suffice. | The answer is 503 `overloaded`, and names no source. |

The limits can be exceeded in these cases:

| Case | The source may receive |
| --- | --- |
| For more than about 2 s, a group of nodes has too few votes for one request. It cannot tell whether the others are gone for good, and goes on searching. | one more request in flight from each such group; from a node without any vote, also one vote's fraction of the rate |
| Downloads fill the fraction of a group of nodes that is cut off. | one more request in flight from each such group |
| All 12 candidates of the source are down, and another node takes over from the one that stood in for them. | the requests of both, until those in flight have ended |
| Nodes have very different lists of `peers`. | up to its limits once from each group of nodes |
| Running nodes refuse each other's links, as with a firewall that sends resets, or releases with different link protocols. | its limits once from each group of nodes |
| A request goes on at the source after its node has failed and its lease has expired, or after it was cancelled. | those requests, beyond `max_concurrency` |
