# fedsearch beside cross-cluster search, Trino and postgres_fdw

`scripts/compare` with token format 1: 60 sources of 10,000 rows at 80 to 300 ms, pages of 50, oldest first. OpenSearch 3.5, Trino 434,
PostgreSQL 15. The 32 cores were shared with other work (load average 20 to 60), so the rows with many clients vary by a factor of two.

## Two runs

The first took 5 min 53 s, with runs of 10 s. The second had runs of 8 s and two products. A cell is first run / second run.

| product | clients | in one round trip | KB a page | median ms | p99 ms | pages/s | CPU ms a page, second run: sources, product |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cross-cluster search | 1 | 100% / 100% | 2,143 | 322 / 313 | 351 / 333 | | |
| | 100 | | 2,144 | 720 / 378 | 1,349 / 524 | 124 / 249 | 54, 15 |
| | 300 | | 2,144 | 2,165 / 1,117 | 3,149 / 1,911 | 136 / 246 | 62, 15 |
| fedsearch on OpenSearch | 1 | 82% / 82% | 94 | 307 / 311 | 607 / 612 | | |
| | 100 | | 96 / 98 | 529 / 725 | 1,141 / 1,970 | 168 / 113 | 58, 33 |
| | 300 | | 97 / 99 | 1,191 / 1,233 | failed | 201 / 204 | 44, 23 |
| fedsearch on PostgreSQL | 1 | 82% | 165 | 307 | 611 | | |
| | 100 | | 169 | 741 | 1,314 | 121 | |
| | 300 | | 172 | 1,977 | 3,149 | 135 | |
| Trino | 1 | 0% | 1,666 | 2,251 | 3,092 | | |
| | 10 | | 1,666 | 5,495 | 5,751 | 1.7 | |
| postgres_fdw | 1 | 0% | 1,625 / 1,609 | 35,222 / 35,075 | | | |

No product returned a wrong row. With 300 clients, 30 of 2,269 and 113 of 1,938 pages of fedsearch failed; the first failure of each run
was a `timeout` after about a second, well before `source_timeout`. fedsearch's replies from OpenSearch are compressed and the cluster's transport is not,
which is about a factor of two of the ratio of bytes.

The cause was the early refusal of a hanging source, which took a saturated one for hanging. With its threshold raised, a third run of
fedsearch on OpenSearch alone had no failure: median 321 ms, p99 1,060 ms and 214 pages/s with 100 clients, and 261 pages/s with 300.

## What binds the pages a second

The target of twice cross-cluster search is missed: 1.5 and 0.8 times. The sources spend about 1 ms on a search of a few rows or of 50,
and a page is about 40 searches against 60. So the ratio cannot pass about 1.5 until a page takes fewer requests. In the node, the
connector takes 0.2 ms a request (`BenchmarkSmallPage`, with the test's server).

CPU time of OpenSearch for 5 rows at a random depth of one shard of 400,000, ms, 240 requests each:

| request | ms |
| --- | --- |
| with `filter_path` and `_source` filtering | 8.8 |
| as now | 7.8 |
| without gzip (3,278 bytes against 1,557) | 9.0 |
| without `_source` | 8.5 |
| a plain sort, without `mode`, `missing` and `numeric_type` | 7.0 |
| a lower bound in place of `search_after` | 7.5 |
| both | 4.1 (one sample, not repeated) |
| descending, by `search_after` or by a bound | 21 to 23 |
| one sort key and a bare range | 2.3 |
| a lower and an upper bound, a day apart | 2.2 |

The reply's form does not matter; the visit of each document does. The sort with one key is cheap, but leaves ties unordered. Two
bounds are cheap, but only the engine knows how far a page will reach, and a wrong guess in the connector would cost a round trip.

An index sorted for `newest` (`BenchmarkTimeOrders`, ms a request, two runs):

| | plain | sorted |
| --- | --- | --- |
| newest, from a bound | 15 to 19 | 3.4 to 4.0 |
| newest, from a cursor | 22 to 23 | 9 to 11 |
| oldest | 12 to 15 | 43 to 53 |

# On an idle machine

## The earlier ratio was not a fair one

The 1.9 times of [forecast.md](forecast.md) was one run on a loaded machine. Cross-cluster search always ran first, after 4 s of warm-up,
so it paid for the JIT compilation of the sources. Since 18b23c3 the products of one server are all warmed up before any is measured.
The effects of the load and of the warm-up were not separated.

## Runs

32 idle cores, `-duration 6s`. The release 4153d1c and the current build (3f4de6c on OpenSearch, baf1b56 on PostgreSQL) ran alternately, on
new servers each time. Cross-cluster search ran with the current build. A cell is run 1 / 2 / 3. No page failed or had a wrong row.

| product | clients | in one round trip, % | KB a page | median ms | p99 ms | pages/s | CPU ms a page: sources | CPU ms a page: product |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cross-cluster search | 10 | 100 | 2,143 | 308 | 310 / 312 / 311 | 30 | 78 / 79 / 77 | 19 / 17 / 16 |
| | 100 | 95 / 87 / 89 | 2,144 | 336 / 344 / 338 | 394 / 503 / 497 | 281 / 268 / 274 | 63 | 15 / 17 / 17 |
| | 300 | 0 | 2,144 | 1,063 / 1,016 / 1,012 | 1,350 / 1,303 / 1,283 | 276 / 283 / 283 | 63 / 60 / 62 | 16 / 16 / 17 |
| fedsearch on OpenSearch | 10 | 100 | 103 / 102 / 102 | 307 | 312 / 313 / 309 | 30 | 59 / 55 / 55 | 26 / 32 / 24 |
| | 100 | 99 | 103 | 313 / 310 / 310 | 361 / 335 / 355 | 302 / 305 / 305 | 45 / 44 / 43 | 27 / 26 / 27 |
| | 300 | 0 | 104 / 104 / 103 | 741 / 728 / 725 | 1,301 / 1,834 / 1,327 | 356 / 355 / 366 | 42 / 41 / 41 | 24 / 25 / 23 |
| 4153d1c on OpenSearch, runs of 4 s | 10 | 90 | 102 | 308 / 307 / 307 | 601 / 600 / 601 | 27 | 62 / 77 / 66 | 26 / 23 / 22 |
| | 100 | 90 | 102 | 312 / 316 / 311 | 608 / 613 / 607 | 273 / 273 / 275 | 46 / 47 / 46 | 25 / 24 / 24 |
| | 300 | 3 / 5 / 1 | 106 / 106 / 105 | 839 / 731 / 666 | 1,661 / 1,687 / 1,223 | 310 / 351 / 388 | 43 / 43 / 40 | 27 / 24 / 21 |
| fedsearch on PostgreSQL | 10 | 100 | 181 | 306 / 306 / 305 | 308 / 308 / 307 | 30 | 35 / 35 / 36 | 17 / 17 / 15 |
| | 100 | 4 | 181 | 761 / 766 / 767 | 893 / 890 / 890 | 125 | 32 / 32 / 29 | 16 / 17 / 15 |
| | 300 | 2 / 3 / 3 | 181 | 2,201 / 2,217 / 2,209 | 2,740 / 2,736 / 2,759 | 127 | 30 / 31 / 29 | 16 / 19 / 16 |
| 4153d1c on PostgreSQL | 10 | 90 | 181 | 305 / 304 / 305 | 597 / 597 / 596 | 27 | 33 / 31 / 34 | 14 / 14 / 15 |
| | 100 | 1 | 183 | 723 / 717 / 719 | 1,030 / 1,037 / 1,053 | 126 / 127 / 126 | 31 / 29 / 32 | 13 / 12 / 13 |
| | 300 | 1 | 187 | 2,023 / 2,022 / 2,040 | 3,063 / 3,069 / 3,071 | 129 / 131 / 131 | 30 / 28 / 30 | 15 / 14 / 16 |

The ratio at 300 clients is 1.29, 1.26 and 1.29, against a target of 2. Since the release the late pages are gone, the rate at saturation
on OpenSearch is unchanged, and that on PostgreSQL is 3% lower.

Trial runs on the shared machine, with 5,000 rows a source (load average 130 to 155 during the first two), pages/s with 100 and 300 clients:

| run | cross-cluster search | fedsearch on OpenSearch | fedsearch on PostgreSQL |
| --- | --- | --- | --- |
| 2 s, three products running at once | 119, 147 | 336 of 408 pages failed | 107, 121 |
| 2 s | 94, 95 | 143, 138 | |
| 8 s, with goroutine dumps | | 81, 79 | |
| 8 s, with a CPU profile | | 111, 94 | |

In the first, 14 of the benchmark's proxies had stopped accepting connections. The links of all three products need about the 20,000
descriptors that it had, so it now runs the products of one server at a time, and a proxy that cannot accept fails the run.

One more run there, with 10,000 rows: Trino had a median of 1,896 ms for one client, and 8,057 ms and 1.2 pages/s for ten. One page of
postgres_fdw took 35.1 s.

## What binds the ratio

CPU does: with 300 clients of fedsearch about 10% of the machine is idle. A page has rows of 44 of the 60 sources, so it saves few requests,
and half of a request's cost is fixed. CPU time of OpenSearch for 3 rows of a shard of 10,000, in ms, shared machine, the second and third
of three passes of 3,200 requests (the first was still falling, from 1.79):

| request | ms |
| --- | --- |
| as now | 1.03 / 0.89 |
| without gzip | 0.95 / 0.81 |
| without URL parameters | 1.08 / 0.91 |
| without `docvalue_fields` | 0.91 / 0.79 |
| `match_all` outside a `bool` | 0.99 / 0.96 |
| a plain sort | 0.89 / 0.99 |
| with a lower bound | 0.99 / 1.05 |
| with a lower and an upper bound | 0.85 / 0.96 |
| no document fetched | 0.69 / 0.78 |
| `match_none`, without gzip | 0.35 / 0.46 |

None was adopted. The two that gain a tenth have a price: twice the bytes on the link, or times as `_source` spells them.

The node's profile is flat: decoding hits is 17%, HTTP 14%, gzip 13% (3.5% to allocate a reader for each reply), and encoding the request 6%.
Removing all of the JSON work and that allocation would save about 6 of the 65 ms of a page, and was not built. A node that cost nothing
would give (62 + 16) / 41 = 1.9 times, before the proxies and clients are counted. PostgreSQL is bound by the 32 connections to its farthest source.

# A condition, uneven sources and 240 sources

Every case has 600,000 rows. Cross-cluster search ran in both of its modes, the phased one with no limit on concurrent shard requests and no pre-filter round. It has a term filter for the word.
fedsearch has `max_concurrency: 300` on uneven sources, and 32 on 240 sources for lack of descriptors. 32 idle cores, 300 clients, rounds of 4 s.

The first series was one round, before the change of compression and with the default of 128 connections:

| Case | Product | KB a page | p99, ms | pages/s | CPU ms a page: sources, product |
| --- | --- | --- | --- | --- | --- |
| equal | cross-cluster search | 2,126 | 1,447 | 269 | 64, 15 |
| | the same, phased | 193 | 1,487 | 195 | 45, 24 |
| | fedsearch | 86 | 1,514 | 357 | 40, 23 |
| | fedsearch, small replies without gzip | 175 | 946 | 414 | 32, 18 |
| a word | cross-cluster search | 2,142 | 1,982 | 218 | 103, 13 |
| | the same, phased | 194 | 1,369 | 193 | 41, 23 |
| | fedsearch | 95 | 9,157 | 32 | 832, 45 |
| | fedsearch, `regexp_queries: false` | | 54% failed | 216 | |
| uneven | cross-cluster search | 2,128 | 1,239 | 295 | 61, 13 |
| | the same, phased | 187 | 1,375 | 208 | 43, 22 |
| | fedsearch | 64 | 919 | 392 | 29, 12 |

The second was of 19c98726, in alternating rounds. No page failed or had a wrong row.

| Case | Product | p99, ms | pages/s | CPU ms a page: sources, product |
| --- | --- | --- | --- | --- |
| equal | cross-cluster search | 1,710 / 1,528 / 1,493 | 234 / 255 / 264 | 65 to 69, 16 to 20 |
| | fedsearch | 899 / 897 / 942 | 413 / 433 / 428 | 34 to 36, 16 to 17 |
| uneven | cross-cluster search | 1,215 / 1,320 / 1,400 | 303 / 296 / 297 | 61 to 62, 13 |
| | fedsearch | 629 / 578 / 519 | 670 / 698 / 704 | 25 to 26, 9 to 10 |
| 240 sources | cross-cluster search | 7,085 / 7,493 | 41 / 42 | 324 to 335, 71 to 99 |
| | the same, phased | 4,906 / 4,364 | 72 / 62 | 132 to 139, 83 to 90 |
| | fedsearch | 1,286 / 1,221 | 314 / 327 | 42 to 45, 24 to 26 |

The ratios on equal sources are 1.77, 1.70 and 1.62. They fall as the other product warms up, and it reached 283 pages/s in earlier series, so 1.5 to 1.6 is the safer figure.
With 240 sources a client of the other product reads one or two pages in a round, so its rate is a rough one.

## What changed

- **Replies of up to 8 KB are requested without gzip.** That gained 16% for twice the bytes, and was rejected above for those bytes. They are a twelfth of the other product's, and fit the initial window.
- **Hits are decoded in one pass, and gzip's decoders are reused.** `BenchmarkSmallPage` allocates 35 KB against 76. The node's CPU time in the first series was nevertheless that of the earlier ones.
- **PostgreSQL's requests are pipelined,** up to 8 on each of the default 16 connections, where the benchmark had set 32. A declared `max_concurrency` still bounds the requests in flight.
  The driver's pipeline mode serves one goroutine, so the connector frames the messages itself. The run on the idle machine was cut off after 90 s, before its report.
  It had pipelined nothing, because the pool compared its requests with its fastest dial, which preceded the links' delay. On a shared machine (load average 60 to 70), with 5,000 rows a source
  and 100 clients, three rounds had medians of 1,497 to 1,533 ms and 61 to 62 pages/s in that state, and 516 to 538 ms and 168 to 175 pages/s once the last dial counted. There is no run on an idle machine.
  The server took 136 to 148 ms of CPU a page in both states, against about 32 in the earlier series. Its cause is [below](#postgresql).

## What stands in the way

- **A word cost OpenSearch 19 ms a request,** which was [later reduced](word-queries-on-opensearch.md). Timed alone on a shared machine, its 13 expressions took 2 to 9 ms each and 30 ms together, against 3.5 ms for no condition, so no single one can be
  dropped to much effect. Filtering a common word in the node reached the other product's rate, but as scans, of which the node refused half; a repetition on a shared machine showed `overloaded`.
  A choice between the two must be recorded in the token, because it changes the stream.
- **Uneven sources** need 33 ms a page in all for a ratio of 3, and the sources alone take 25. On a shard of 66,000 rows, no other form of the sort or the bounds was reliably cheaper.

# After the cheaper word and the fingerprint

## OpenSearch

92683a82 on 32 idle cores, with `scripts/compare -products 'cross_cluster_search|fedsearch_opensearch' -clients 300 -duration 4s -rounds 3`, and new servers for each case. No page failed or had a wrong row.

| Case | Product | KB a page | p99, ms | pages/s | CPU ms a page: sources, product | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| equal | cross-cluster search | 2,126 | 1,338 / 1,237 / 1,368 | 280 / 301 / 286 | 58 to 61, 14 to 20 | |
| | fedsearch | 174 | 674 / 953 / 680 | 482 / 431 / 477 | 31 to 32, 15 to 16 | 1.72 / 1.43 / 1.67 |
| a word | cross-cluster search | 2,142 | 1,881 / 1,992 / 2,022 | 242 / 226 / 229 | 96 to 100, 13 | |
| | fedsearch | 207 | 4,361 / 4,452 / 4,267 | 92 / 94 / 96 | 257 to 263, 27 to 30 | 0.38 / 0.42 / 0.42 |
| uneven | cross-cluster search | 2,127 | 1,496 / 1,483 / 1,334 | 250 / 270 / 269 | 61 to 63, 20 to 22 | |
| | fedsearch | 111 | 563 / 599 / 679 | 699 / 686 / 641 | 25, 10 to 11 | 2.79 / 2.54 / 2.39 |

Only the word's request has changed. The higher ratio on uneven sources comes from the other product's slower run. An earlier run of the word, on a host with other load, gave 74 and 76 pages/s against 192 and 167. In its first
round, whose figures were not kept, the node refused pages as `overloaded`.

Other forms of the request were timed again for the equal and the uneven case. This is the CPU time of OpenSearch for 7 rows of a shard of 70,000, in the last three of four passes of 800 requests, on a loaded machine:

| Request | ms |
| --- | --- |
| as now | 1.99 / 1.70 / 1.90 |
| `match_all` outside a `bool` | 1.75 / 1.71 / 1.68 |
| without `docvalue_fields` | 1.62 / 1.56 / 1.74 |
| a plain sort | 1.43 / 1.71 / 1.66 |
| with a lower bound | 1.74 / 1.76 / 1.52 |
| with two bounds an hour apart | 1.55 / 1.55 / 1.49 |
| one sort key and a bare range, without a cursor | 1.41 / 1.04 / 1.20 |
| `match_none` | 0.55 / 0.56 / 0.54 |

None was adopted. A ratio of 3 needs a page of 27 to 33 ms in all, and the sources alone take 25. Only the sort by one key saves enough to matter, about a third. It leaves equal times unordered, so
each reply would have to drop its last run of ties, and a long run would take a second round trip. The forms without `docvalue_fields` or `mode` give wrong times for custom formats and arrays.

A later run of the case `condition` with 300 clients had 136 failed pages in one of three rounds, and its error was not kept. Two runs on a busy machine had none.
With OpenSearch, the node and the links on the same 8 cores, every failure was 503 `overloaded` for a saturated CPU: up to 743 in a round, and up to 581 with 62fbb870.
The cluster takes most of the CPU there, and the node sheds requests once it waits for a core.

## PostgreSQL

The suspects for the 140 ms were JIT compilation and regular expressions, but JIT is off and the query has no condition. The cause was the check that the table is unchanged. It planned and ran the whole description of the columns,
with a recursive query of their types, after every page. `BenchmarkSmallPage` gives the server's CPU time for 3 rows, on a loaded machine:

| Check | µs a request |
| --- | --- |
| The whole description | 2,510 |
| **A fingerprint of each column, with its collation and the database** | 1,180 to 1,270 |
| The same without the versions of the collations | 1,010 to 1,040 |
| None | 830 |

The cheaper fingerprint would miss a new version of the collation of a text id, which reorders the stream. A prepared statement would save the planning, but does not survive a pooler in transaction mode.

75e3c777 and the fingerprint ran alternately on 32 cores, with `scripts/compare -products fedsearch_postgres -cases equal -clients 100,300 -duration 4s`. Both pipeline their requests. The host had other load during the first pair of runs, and
some during the second.

| Build | Clients | Median, ms | p99, ms | pages/s | Server's CPU, ms a page |
| --- | --- | --- | --- | --- | --- |
| 75e3c777 | 100 | 594 / 569 / 484 | 1,050 / 892 / 908 | 149 / 156 / 182 | 142 / 144 / 124 |
| | 300 | 2,555 / 1,808 / 1,334 | 4,812 / failed / 2,583 | 98 / 156 / 190 | 162 / - / 122 |
| fingerprint | 100 | 602 / 323 / 315 | 1,107 / 370 / 335 | 147 / 284 / 293 | 82 / 62 / 60 |
| | 300 | 1,659 / 843 / 771 | failed / 1,440 / 1,459 | 140 / 316 / 339 | - / 60 / 58 |

In the two failed runs the node refused 486 of 1,220 and 347 of 1,050 pages as `overloaded`. In the last two runs of the fingerprint, 99% of the pages of 100 clients took one round trip. Without pipelining, the median had been 761 to 767 ms.
The server still takes twice its earlier 32 ms. The check is a third of that time.
