# Simulator

The simulator shares a machine with the engines that it measures. It has to serve 85,000 requests a second, seek to any
offset of any filter in 100 million rows, and add no delay of its own. Figures are single runs on a 32-core virtual
machine that other jobs shared, with a closed-loop client in one process.

## Seeking without storage

Hashing the row index gives random access to rows, but the n-th match of a filter then needs a scan from row 0. So all
members but the id and the time repeat every 32,000 rows, and time never decreases. A predicate is then a 4 KB bitmap
or a range of indexes, any boolean filter is a few bitmaps with rank and select, and the time orders need no sort.
A request for 10 rows 10 million matches deep takes 20 microseconds in the handler, and one for 1,000 rows 0.47 ms.

The cost is that text repeats. Rows 32,000 apart meet in one reply only under a very selective pushed filter: a page of
1,000 `zebra` rows holds 64 distinct texts, and compresses better than real text would.

## The link

The link wraps the listener, because a proxy would double the system calls. It adds the whole round trip to writes.

The first version slept in `Read` when a request packet was lost. On one HTTP/2 connection with 500 requests in flight
at 300 ms and 1% loss, each sleep let a backlog build up, which lost a packet again, and the losses added up: 54
requests a second, 9 s late. TCP recovers overlapping losses together. A lost request now sets a time before which no
reply leaves: 582 requests a second, 605 ms late at the median, which is one round trip of head-of-line blocking in each
direction. The same load on 500 HTTP/1.1 connections is 1 ms late at the median and 501 ms at p99.

There is no congestion window. The sender's congestion control changes the time of a 500 KB reply several times over,
so choices about reply size have to be settled on real links.

## CPU

The handler is a small part of a request. The rest is system calls, wake-ups and cold caches in 60 processes.

| Setting | Load | CPU a request | Delay beyond the link's, median / p99 |
| --- | --- | --- | --- |
| `GOMAXPROCS=2` | 3,600/s | 783 microseconds | 1.3 / 3.1 ms |
| `GOMAXPROCS=1` | 3,600/s | 502 | 1.1 / 1.7 ms |
| `GOMAXPROCS=2` | 74,000/s | 180 | 22 / 143 ms |
| `GOMAXPROCS=1` | 88,000/s | 123 | 2.0 / 29 ms |
| `GOMAXPROCS=1`, `GOGC=300` | 88,000/s | 139 | 2.0 / 25 ms |

So sources get an equal share of the cores, at least one, and the garbage collector keeps its default. With one HTTP/2
connection to each source the same client reached only 63,000 requests a second, 30 ms late at the median. Whether the
client or the sources bound that was not determined.

## Capacity

`go test -bench . ./internal/sim/...` times row generation and request handling. With the whole demo on 2 cores, the
first use of a new pushed predicate adds about a second to the first page. On a 32-core AMD EPYC virtual machine
that also ran the client, 60 `uniform` sources with a pushed keyword filter and random offsets served:

| Load | Throughput | Cores | Delay beyond the link's, median / p99 |
| --- | --- | --- | --- |
| 10 rows, 600 connections | 3,600 requests/s | 1.8 | 1.1 / 1.7 ms |
| 10 rows, 15,000 connections | 88,000 requests/s | 11 | 2.0 / 29 ms |
| 1,000 rows, 900 connections | 2.7 GB/s | 11 | 2.4 / 5.2 ms |

## Key ranges

A stream was cached by its whole filter, with a bitmap and its ranks for each interval between two time bounds. An engine
that reads by key sends a new bound in nearly every request, so every request would have built bitmaps and filled the
cache. The bounds at the top of a conjunction are now split off: the rest is cached, and each bound is a binary search
that clips the cached runs. `BenchmarkKeyRange` (10 rows, a new bound each time) takes 25 microseconds, beside 31 for
`BenchmarkSearch` by offset in the same run.

Short and empty replies were drawn from the cursor's position alone. A range request has no cursor, so a source would
have shortened all such replies or none. The draw now includes the filter.

## Live sources

Two designs were considered. A table in memory with arbitrary edits is the more general, but it needs an index for every
filter, and the oracle needs a set of delivered ids for each token. The one built keeps the dataset immutable and shows
ranges of its indexes. An edit hides one index and shows a newer one under the same id. No index is ever shown again, so
"unchanged for the whole walk" is "present in the first state and in the last", and the oracle's state stays one
position for each source. The cost is that an edit always moves a row to the newest end and replaces all its fields.
A moved row has an old id, so it must not tie with the row before it; the edit skips reserved rows until the time rises.

The oracle needs no clock. The load generator tells it about a change before any source, and counts the change as applied
after all of them have confirmed. A walk starts at the applied count and a reply ends at the told count.

To check the oracle itself, the engine of token format 1 ran `live.yaml` twice. Without changes: 5.7 million rows, no
violation. With changes, 148 walks for 10 s: 68 pages that skipped or repeated rows, and 107 lost positions.

## The floor of a page

The first floor was one round trip to the slowest source of the search. On seed 3 of `uneven.yaml` the median page of
order newest took 0.69 of it, because the slow sources had ended. A floor that pages beat by a third hides a second round
trip to a fast source, so it now counts only sources with rows left. It ignores short and empty replies, and runs of
ties that exceed a reply, which makes it lower than what such a source allows, never higher.

## Uneven federations, seeds 101 to 130

`scripts/benchmark -b BASELINE -r 10 uneven`, three at a time, while other jobs raised the load of the 32 cores to 140. The
figures are the p99 of a resume over its floor: the median seed, and the worst in parentheses. The target is 1.15.

| order | 474762e | 091dfd4 |
| --- | --- | --- |
| interleave | 2.89 (7.14) | 2.43 (8.50) |
| newest | 3.07 (8.44), 1,932 pages unserved | 2.03 (17.80) |
| oldest | 3.08 (11.27), 773 pages unserved | 2.20 (27.31) |
| requests and rows a page | 8.8, 244 | 10.8, 384 |

The two seeds above 8, 105 and 115, ran at the peak of that load. On c7702ff at a load of about 25 they gave 1.9 to 4.3. The
median resume is at its floor, so what binds is the share of pages that need a second round trip.
