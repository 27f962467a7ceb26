# The roofline

All figures are from 32-core AMD EPYC virtual machines whose host had other tenants. Profiles are `perf record -g` of the
engines under `fedsearch workload run`. [docs/performance.md](../../docs/performance.md) has the current figures.

## Limits

| Resource | Pushed filter | 1 in 500, source pages of 1,000 |
| --- | --- | --- |
| time | one round trip to the slowest source, 300 ms | the same; with opaque pages of 100, 5 to 6 sequential requests |
| source rows | 50, which is 26 KB | 25,000, which is 12.5 MB |
| source requests | 5, by the turn rule | 25 |
| engine CPU | 6 HTTP exchanges: 260 µs of system calls | 13 ms to parse and match 38,000 rows at 330 ns, and 8 ms to copy them from the kernel |

5,000 walks without think time ask for 5,000 / 0.3 s = 16,700 pages/s. On one machine that leaves 32 / 16,700 = 1.9 ms
of CPU a page for all processes:

| Run | Pages/s | Engines | 60 simulated sources | Load generator | Sum |
| --- | --- | --- | --- | --- | --- |
| before the changes below, 4 nodes | 10,000 | 0.97 ms | 1.25 ms | 0.41 ms | 2.6 ms |
| after them, 8 nodes, best of three | 15,700 | 0.84 ms | 0.67 ms | 0.31 ms | 1.8 ms |
| worst of three | 11,500 | 1.07 ms | 0.87 ms | 0.41 ms | 2.4 ms |

The machine was 84 to 92% busy in each. So the load just fits in the best run, with no slack for a p99 near the floor.
Equal runs differ by 30% in CPU a page, presumably with the host's other tenants.

## Where a page's CPU goes

One saturated node with 3 cores, pushed filter, 1,075 µs a page, before the changes below:

| Share | Work |
| --- | --- |
| 19% | `write`. A loopback write runs the receiver's TCP input and wakes its process: 36 µs for a request |
| 5% | `read` |
| 15% | garbage collection, of which 6 points are stack scans; a page allocates 100 KB, 29 KB of it rows |
| 9% | other allocation |
| 9% | parsing and copying 50 rows, with their allocation |
| 8% | opening and sealing the token |
| 3.5% each | stack growth; `http.ReadResponse` |
| the rest | the HTTP server, contexts, timers, the scheduler, the merge |

The engine alone takes 200 µs in a hot loop (`BenchmarkResume`). A node resumes each page after 300 ms of other work, on cold
caches. No item is above a fifth, and removing the collector, all allocation, stack growth and header parsing together would
leave about 750 µs. On this hardware 500 µs needs an event loop without a goroutine for each request. That was not built.

A lightly loaded node costs more a page, 1.4 to 2.5 ms at 200 pages/s, since nearly every reply wakes an idle thread.

A 1-in-500 page took 49 ms on lightly loaded nodes: parsing 26%, `read` 17%, matching 15%, the scheduler 13%, sending
requests and parsing headers 9%, the loop guard 3%. The first three alone are 28 ms, above the target of 25. What would reach
it is fewer bytes: `projection` where the filter reads a small field, or a gateway.

## What each change gained alone

Both builds ran at the same time on one machine, so that they met the same interference. Engine CPU a page:

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| socket calls that bypass the scheduler (`876142d`) | pushed, 1,000 walks, 3 pairs | 1,507, 1,436, 1,471 µs | 1,397, 1,279, 1,288 µs |
| | `newest` | 14.9 ms | 13.4 ms |
| | `scan-1000` | 44.2 ms | 38.6 ms |
| reads of 128 KiB instead of 32 (`225b260`) | `scan-1000`, light load | 42.7 ms (64 KiB: 40.2) | 38.1 ms |
| | `scan-1000`, one saturated node, 2 pairs | 57.4, 53.6 ms | 38.7, 37.4 ms |
| | `overload-scans` | 59.7 ms | 43.4 ms |

The last two pushed pairs had the larger reads too, which a reply of 5 KB does not use.

**Socket calls.** The runtime's monitor thread was 9% of a `newest` engine and 27% of a simulated source, and `futex` 16% of
that engine. Each system call after an idle period wakes the monitor, which then polls every 20 µs and takes the processor
from any call that lasts longer, as a loopback write does. Non-blocking sockets need none of that, so `rawconn` uses
`RawSyscall` inside the runtime's poller. The guess was a gain of 20%; it was 7 to 13%, since idle threads must still be
woken. The p99 did not separate (330, 378, 394 ms before; 346, 368, 427 after, on a loaded machine).

**Larger reads.** A saturated node was slower for each row than an idle one, the opposite of pushed pages. Each read gives
up its slot of the parse semaphore, and under contention each such handoff wakes another thread: 600 times a page at 32 KiB.

[request-path.md](request-path.md), [source-transport.md](source-transport.md) and [row-parsing.md](row-parsing.md) have the
earlier changes.

## What failed

| Tried | Result |
| --- | --- |
| growing a request's stack at the start of its goroutine, where there is one frame to adjust | 978 to 969 µs and 909 to 873 µs: within the noise, so not kept |
| `GOGC` off, 100 and 300 at 786 pages/s on 4 nodes | 2,113, 2,246 and 2,266 µs, with 360, 51 and 75 MiB resident |
| 5,000 walks on 4 nodes of 4 cores with 2 GiB each | 10,000 pages/s, p99 1.4 s, no refusal; with 512 MiB, refusals |
| on 16 nodes of 1 core | 9,900 pages/s, p99 3.5 s: the walks collect on one node |
| on 3 nodes of 8 cores with 4 GiB each | 10,600 pages/s, p99 1.2 s |
| on 8 nodes of 6 cores | 12,100 pages/s, p99 1.1 s, no refusal |

Pooling the memory of rows would save about 6% by the profile. It was not tried: a buffer that is reused too early would put
one caller's rows into another's page.

## A measurement that misled

`scan-1000` once showed a p99 of 604 ms. Its 24 walks followed two queries, so they requested about a hundred distinct pages,
and one page that the forecast missed was over 1% of the sample. The workload now has 12 queries that start at different rows.
