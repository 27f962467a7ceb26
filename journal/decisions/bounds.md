# Bounds: whom a merge of thousands of streams must ask

## Problem

In a time order, one key is the position of every stream that can seek. With that alone, each page must ask every stream: 500 mailboxes
took 19 s for a page. An exact next key for each stream takes 21 bits, so 1,000 of them do not fit into a token.

## Design

`internal/base/bounds` stores an aligned interval for each stream, whose width is in proportion to its distance from the frontier. An
adaptive arithmetic coder writes them. `Encode` tries five precisions, and then groups of 64 streams in which only the nearest are listed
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
