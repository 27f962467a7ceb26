# Bounds: whom a merge of thousands of streams must ask

## Problem

In a time order, one key is the position of every stream that can seek. With that alone, each page must ask every stream: 500 mailboxes
took 19 s for a page. An exact next key for each stream takes 21 bits, so 1,000 of them do not fit into a token.

## Design

`internal/base/bounds` stores an aligned interval for each stream, whose width is in proportion to its distance from the frontier. An
adaptive arithmetic coder writes them, [as a tree](#clusters-of-sources) since format 7. `Encode` tries five precisions, and then groups of 64 streams in which only the nearest are listed
and the others share one lower bound. It returns the first result that fits, so the size holds by construction.

`BenchmarkWalk` serves 400 pages of 50 rows from the frontier and the encoding alone, and compares each with a full sort. The budget is
`EstimateBytes`, and at most 2,400 bytes. A cell is the mean and the greatest number of streams that a page reads.

| Streams | Zipf sizes | Equal sizes | Equal, without working hours or bursts | 70% empty |
| --- | --- | --- | --- | --- |
| 500 | 54, 82 | 56, 80 | 57, 69 | 52, 57 |
| 1,000 | 56, 81 | 60, 98 | 65, 81 | 53, 65 |
| 3,000 | 65, 331 | 80, 557 | 102, 529 | 56, 81 |
| 10,000 | 89, 254 | 148, 310 | 238, 376 | 115, 268 |

## What was tried for 10,000 streams

| Option | Zipf sizes | Equal sizes |
| --- | --- | --- |
| Groups of 64, every bound with 2 bits of precision | 88, 2,819 | 143, 3,714 |
| The same, with longer lists for the groups that fall due later | 92, 2,031 | 145, 2,943 |
| That, with 7 bits for the shared bounds | 92, 954 | 146, 2,551 |
| That, with 4 bits for the listed streams | 88, 503 | 138, 971 |
| That, reading the groups that fall due within 6 pages ahead of time | 96, 199 | 148, 360 |
| **Equal lists, 7 and 4 bits, 10 pages ahead (`SelectRefreshes`)** | **89, 254** | **148, 310** |

- The mean hardly depends on the option. The worst page does: coarse aligned cells give many groups the same shared bound.
- Unequal lists were meant to halve the mean, by keeping the groups at different phases. They gained nothing, and were removed.
- Groups of 32, 128 and 256 had means within 10% of those of 64, except with mostly empty streams, where larger groups saved 20%.
- With 1.9 bits for each of 10,000 equal, independent streams, about a quarter can be listed at a time. So a page reads about five
  streams for each row, and only more bytes lower that.

## Clusters of sources

The slowest pages of `newest` over 1,000 sources at 20 sites were thought to send a second site request. Only 2 of 4,320 next pages did, on the seeds 101 to 110 with 72 to 1,000 sources.
But one page in 30 to 100 asked 120 to 280 sources for the rows of about 25, and waited for the slowest of them. Those sources had their next rows at the end of one working day, and shared
a cell whose width followed only from its distance. The second requests came from the rule that left such a cluster unasked.

`layoutTree` halves a cell until it is narrow enough and also holds at most 8 streams. A stream takes about a bit for each division that separates it from others, so the size stays that of
the earlier layout, which is still read. These are pages 2 to 30 of 12 walks over the 1,000 sources of seed 903, of which 27 deliver a row on average.

| Encoding | Sources asked: mean, p99, most | Mean token | Pages whose row list fits, of 360 |
| --- | --- | --- | --- |
| Cells of 5 bits of precision | 39.7, 177, 282 | 2,120 | 76 |
| 8 bits, in 13 bits a source | 35.8, 64, 86 | up to 2,819 | |
| 12 bits, in 17 bits a source | 35.0, 50, 56 | up to 3,450 | |
| More precision only in a crowded cell, which did not fit in 10 bits a source | 40.3, 255, 375 | 2,125 | 71 |
| A tree with 3 bits and 8 streams | 38.1, 58, 65 | 1,978 | 348 |
| **A tree with 5 bits and 8 streams** | 36.5, 51, 57 | 2,157 | 205 |

On the seeds 101 to 106, with 500 and 1,000 sources, the p99 of the sources asked fell from between 89 and 201 to between 47 and 55, and the source requests by 3 to 8%. None of the 4,320 pages sends a
second site request now. Up to 300 sources nothing changes. Encoding and decoding 1,000 bounds takes about 0.6 ms instead of 0.4, in one run on a loaded machine.

A page now leaves distant sources unasked only behind a direct source whose replies are smaller than a page, which can prove no horizon.

On real TCP with 6 nodes and the 1,000 sources of the seeds 101 to 103, the p99 of `newest` from page 5 on was 1.36, 1.28 and 1.36 times the floor, against 1.53, 1.45 and 2.85 with `521ee719`.
Each is one run of 20 s, and the later build also has the other changes of its day. The target of 1.3 is missed in two of them. In traces of two other federations, most of the remaining late replies
took about 100 or 200 ms at a distant site, which matches one or two requests to a source with a latency step. The floor omits that time. A gateway cannot size its first request by a source's latency,
since the batches and the token would then depend on a clock.
