# Figures of token format 1

These figures describe commit `474762e` and the commits before it. [Performance](../../docs/performance.md) has the current ones.

A resumed page takes one round trip at any depth: a p99 of 303 ms against a floor of 300, with 5,000 walks that pause to
read. [Four targets are missed](#missed-targets): two of CPU time, and two of latency at a load that saturates the machine.

## Method

```sh
scripts/benchmark --json results.jsonl && scripts/summarize-benchmark results.jsonl
```

- One virtual machine with 32 AMD EPYC cores, on a host with other tenants, runs the engines, the sources and the
  [load generator](../../docs/internals/workloads.md). Each file in `workloads/` gives its node count. `memory_limit` is 512 MiB.
- 60 sources are behind emulated links of 80 to 300 ms. Rows have 500 bytes, and replies are uncompressed.
- Every page goes to a random node, and every row is checked. No run had a wrong page.
- The floor is 300 ms, one round trip to the slowest source, unless a row says otherwise.
- Latencies are p99 in ms, and every run is listed. Costs are for one page, and are the range of those runs.
- Runs used `--warm-up` of 3 to 6 s and `--duration 8s`; 12 s for `scan-1000`, 15 s for `kill-third`, 6 s for `export`,
  and 4 s for `pushed-offsets`.
- The figures are of commit `107c4e0`. Those after a semicolon are of `8c4668b`, which changed when hedges are sent.
- The [baseline](baseline.md) is commit `23be126`: one match a turn and whole source pages. It ran once, for
  5 s, on a machine of the same type that other jobs shared; `scan-1000` ran three times, alternating with the current
  build. *Overloaded* means that it refused over 1% of pages, so that it has no p99. Its rate of served pages follows.

## Targets

| Workload | Target | Measured | Baseline |
| --- | --- | --- | --- |
| `pushed-think`, page 10 | 320 | 303, 303, 302 | overloaded, 6 pages/s |
| pages 2,000 and 100,000 | within 5% of page 10 | 303, 303, 303 and 302, 302, 302 | did not reach the start pages in 45 s |
| `pushed-peak` | 345, no refusal | **missed**: 1,131, 451, 444; 944, 862, 511. No refusal, 11,500 to 16,300 pages/s | overloaded, 13 pages/s |
| its cost at the sources | 6 requests, 55 rows | 5.0 to 5.1 requests, 50 to 51 rows | 46 requests, 46,000 rows |
| its engine CPU | 500 µs | **missed**: 870 to 1,114 µs | 350 ms |
| `pushed-offsets` | 6 requests, 60 rows | 5.0 requests, 55 rows; 316, 314, 318 | not run |
| `first-page` | one round trip | 311, 311, 310 | overloaded, 6 pages/s |
| `first-page-sparse` | two round trips (floor 600) | 597, 596, 596 | overloaded, 6 pages/s |
| `loss` | 650, 15% more requests | 602, 602, 607; 609, **1,690**, 602. 4 to 5% more requests | did not finish in 50 s |
| `loss-early-hedging` | 400 | 336, 321, 364; 342, 327, 349. 72% more requests | not run |
| `scan-1000` | 390 | 310, 309, 310 | 3,353, 2,829, 3,320 |
| its rows fetched for each row needed | 1.6 | 1.55 | 3.0 |
| its engine CPU | 25 ms | **missed**: 35 to 39 ms | 92 to 100 ms |
| `scan-100-opaque` (floor: 5 round trips) | 2,300 | 1,983, 1,984, 1,984 | served no page within 30 s |
| `scan-100-offsets` | 700 | 333, 325, 326 | 6,244 |
| `half-kept` | one round trip, 2 rows for each needed | 303, 303, 303; 1.55 rows | overloaded, 14 pages/s |
| `newest` | 345, 6 rows for each delivered | 306, 305, 306; 5.8 rows | overloaded, 13 pages/s |
| `newest-burst` | two round trips | 570, 570, 570 | overloaded, 14 pages/s |
| `cheap-beside-scans` | 1.2 times `cheap-alone` | 324, 325, 323 against 302: 1.08 times | overloaded, also alone |
| `kill-third` | 700, no wrong page | **missed**: 803, 1,064, 729. No page wrong or refused | not run |
| `export` | 100,000 rows/s | 196,000 to 200,000 | 188,000 |

In the slow run of `loss`, the engines opened 12 times the usual number of connections and the run took about 14 s longer.
Its cause was not found.

### Overload of one node

The targets are resident memory within 512 MiB, steady throughput, and a quick 503 for the excess.

| Workload, 5,000 walks | Peak MiB | Pages/s | Pages/s just below overload | 503, p99 | Served, p99 | Baseline |
| --- | --- | --- | --- | --- | --- | --- |
| `overload-scans` | 452, 447, 454 | 115, 115, 115 | 105 with 32 walks | 4, 5, 5 | 978, 1,020, 986 | 7 pages/s, 407 MiB |
| `overload-first-pages` | 456, 458, 457 | 809, 819, 812 | 740 to 769 with 240 walks | 41, 38, 38 | 1,017, 980, 1,007 | 2 pages/s, 406 MiB |

## Missed targets

[The roofline](roofline.md) has the profiles and what was tried.

| Miss | What binds it |
| --- | --- |
| latency of `pushed-peak` | The machine is about 90% busy, and the simulated sources and the load generator take over half of that. With `--walks 2000` (7,400 pages/s) the p99 is 303, 303, 303. |
| latency of `kill-third` | The same load, and a balancer too. With `--walks 2000` the p99 is 322, 340, 321. |
| CPU of a pushed page | System calls on loopback take about 260 µs, and allocation and garbage collection as much again. A lightly loaded node takes more, 1.4 ms in `pushed-think`, because most replies wake an idle thread. |
| CPU of a scan | Receiving, validating and matching 39,000 rows, which are 19 MB, takes about 28 ms. A [gateway](../../docs/guides/gateway.md) moves that work to the source. |

## Uneven federations

These have no targets. They ran on a machine that other jobs shared.

| Workload | p50 | p99 | Requests | Rows fetched for each needed | Baseline |
| --- | --- | --- | --- | --- | --- |
| `few-sources` | 290 | 298, 298, 298 | 2.9 | 1.0 | 980 |
| `hot-query` | 291 | 297, 300, 298 | 3.0 | 1.0 | 1,734 |
| `page-size-10` | 197 | 302, 303, 302 | 1.0 | 1.0 | overloaded, 274 pages/s |
| `page-size-1000` | 305 | 317, 314, 312 | 60 | 1.0 | overloaded, 4 pages/s |
| `fixed-pages` | 279 | 303, 304, 303 | 5.0 | 10 | overloaded, 276 pages/s |
| `clustered` | 292 | 305, 305, 305 | 18 | 3.1 | 389, with 4 times the rows a page |
| `mixed`, pages | 292 | 541, 545, 543 | 7.3 | 2.0 | overloaded, 13 pages/s |
| `mixed`, scans | 311 | 581, 581, 578 | included above | included above | overloaded |
| `giant-and-empty` | 291 | 778, 778, 778 | 4.2 | 1.0 | overloaded, 568 pages/s |
| `short-pages` | 394 | 883, 883, 882 | 6.1 | 1.0 | overloaded, 6 pages/s |

The last two take up to three round trips at p99. A page cannot know beforehand that a source will end or send a short
reply, and with an opaque cursor the request for the missing rows must wait for that reply.

## On real machines

200 engine machines of 1 core, 60 source machines of 2 cores, and 36 load machines of 2 cores, all virtual, with processors
that differ by up to a factor of two. The sources are in six sites 80 to 300 ms away, with an MTU of 1,500, a cap of 300 Mbit/s
for each machine, BBR and gzip. The traffic runs through tunnels that take about as much CPU as the engine does. Each load machine
runs one [shard](../../docs/internals/workloads.md#on-several-machines) of 5,000 walks that start at pages 5 to 28; each page goes to a random engine,
and every row is checked. The floor is `fedsearch workload probe`, which fetches the same rows uncompressed over open connections,
at about the same rate and with no scans beside it. Runs last 20 or 30 s, and every valid run is listed. Figures are of commit
`3a51def`; those after a semicolon, and the scans with think time, are of `7cda1a7`, on 199 engines. No page was wrong.

![p99 against the probe, and pages a second against the number of engines](../images/real-machines.png)

| Load | Loss each way | Pushed pages, p99 | Probe, p99 | Against the target | Scans, p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| think time, no scans | 0 | 356, 352 | 353 | 1.01 times; target 1.15 | |
| think time, 3% scans | 0 | 451; 453 | 353 | **missed**: 1.28 times | 1,249 / 1,892 |
| | 0.1% | 549 (`7cda1a7`) | 594 | better than the probe | 1,094 / 1,681 |
| | 1% | 1,005; 875 | 1,175 | better than the probe | 1,129 / 2,149 |
| no think time (16,200 pages/s), no scans | 0 | 378 | 394 | 0.96 times | |
| no think time (12,000 pages/s), 2% scans | 0 | 1,292 | 394 | **missed** | 1,580 / 4,477; 0.1% refused |
| | 0.1% | 1,583 | 611 | **missed** | 1,667; 4% refused |
| | 1% | 1,126 | 1,148 | as the probe | 1,749; 7% refused |

- Without think time, scans saturate the sources: the busiest source machines were 1 to 5% idle. Refusals are `timeout`s.
- With think time, a scan brings 5.5 MB and about 200 ms of work to an engine's one core, which it shares with the tunnel. That
  is the likely cause of the miss; it was not isolated.
- A scan takes about four round trips here, against one on emulated links, most likely because its connections start slowly. A
  [gateway](../../docs/guides/gateway.md) avoids the transfer.

| Without scans | Think time | No think time |
| --- | --- | --- |
| requests/s at the busiest source | 72 | 1,337 |
| most connections at one source | 895 | 2,914 |
| engine cores in use, of 200 | 3.9 to 4.6 | 48 |
| peak resident memory of one engine | 52 MiB | 299 MiB |
| machine CPU measured by the host, all roles: median, busiest | not measured | 48%, 63% |
| machine memory measured by the host: median, busiest | not measured | 9%, 17% |

### Faults at peak

![Pages served and p99 for each second of two runs with faults](../images/faults.png)

The plot shows the 4,500 walks without `allow_incomplete`; a gap in p99 means that over 1% of pages were refused. The load
machines reach the engines directly and abandon a silent one after 7 s, which a balancer's health check would shorten.

| Fault | During it | p99 back below 600 ms |
| --- | --- | --- |
| a third of the engines killed for 15 s | no refusal; p99 up to 1.4 s | within 2 s |
| 10 engines paused for 10 s | no refusal; p99 7.3 s | within 2 s |
| clocks of 100 engines 25 hours ahead or behind | no effect | |
| power cut to all engines | every walk resumed | within 4 s |
| a site cut off for 15 s, one way and both ways | pages refused or incomplete, with `timeout` | within 4 s |
| all engines restarted in turn with a new first key | no refusal; p99 up to 0.7 s | within 2 s |
| two machines destroyed and replaced by empty ones | no refusal; p99 7.3 s | within 2 s |

The first five ran together with a recorded history: 147 million rows, 2.7 million repeated pages compared byte for byte, and
no violation. The last two ran with every row checked and no history, since page bodies differ across a change of key.

### Scale

| Engines, 40 walks each | Pages/s | Of linear | p99 |
| --- | --- | --- | --- |
| 10 | 1,228 | | 603 |
| 50 | 6,175 | 101% | 600 |
| 100 | 12,376 | 101% | 583 |
| 199 | 22,809 | 93% | 1,261, at 2,047 requests/s on the busiest source |
| 10, with 80 walks each | 1,553 | | 2,138 |

These are single runs of 15 s, at commit `e8235ec` or `7cda1a7`. All but the fourth ran while machines were being added to the
network, which may have raised their p99.

One run of 30 s on 999 machines (783 engines, each source twice, 96 load machines; the 1,000th had failed) served 12,000 walks at
36,500 pages/s, with a p50 of 314 ms, a p99 of 968 ms and no refusal. What grew with the fleet is the number of connections: up to
7,086 at one source, 18 for each engine that used it.

## Through each interface

Against `fedsearch demo`, with the demo, the clients and Chromium together on 4 cores. Times are in seconds, and the page's
include the test driver's overhead.

| Task | Page | CLI | API |
| --- | --- | --- | --- |
| search | 1.58 (the simulator first indexes the word) | 0.34 | 0.32 |
| next page | 0.13 to 0.16 | | |
| open a bookmark at row 20,001 | 0.60 to 0.66, with page load | 0.29 | 0.26 |
| export 183,329 rows | | 6.8 | 6.6 |
| search a source just added, on loopback | 0.31 | 0.03 | |
