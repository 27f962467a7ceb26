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
