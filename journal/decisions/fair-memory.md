# Memory on a fresh node, and fairness between callers

## Problem

Three faults of [the limiter](bounded-prefetch.md), each now a test in `internal/service/node/pressure_test.go`: 60 native
sources 100 ms away, and `memory_limit: 512MiB`. All figures are from a 32-core machine at a load of 10 to 60, so the
rates are rough.

## A fresh node passed its limit

It admitted every page on a guess of 640 bytes a row, and the parser's buffers were charged to nobody. Peak memory in MiB,
with the time until every caller had its first page:

| Change, each on top of the last | 20 callers, 1 MB rows | 100 callers, 100 KB | 250 callers, 1 MB |
| --- | --- | --- | --- |
| before | 1,868; 4.0 s | 875; 46 s | |
| charge a row's buffer and its copy before allocating them; learn the size from the first reply | 550; 3.1 s | 475; 49 s | |
| a page that outgrows its estimate speculates only in half of the capacity; size the response once | 488; 3.7 s | 471; 42 s | |
| a page may speculate with 48 MiB, not 16 | 483; 1.9 s | 470; 12 s | |
| the same on token format 2, four runs | 469 to 497 | **470 to 634** | |
| charge the pooled window of 128 KiB too, three runs | 471 to 483 | 470 to 472 | **604** |
| only 16 pages read a source before its first reply, two runs | 471 to 480 | 470 to 471 | 471 to 475 |

470 is the garbage collector's limit plus the executable. One run that passed proved nothing: the uncharged windows showed
only in repeats. The smaller bound on speculation looked safer and was not. A lone page of 100 KB rows waited for
some 30 sources in turn, took 3.2 s instead of 0.22 s, and held its memory all that time.

## Exports took the memory of scans

An export's merge holds one reply of each source, up to 48 MB, which cannot be shed. Exports now have a class of 22% of
the limit, and size their replies to a share of it. With rows of 20 KB, three exports made the node refuse all four
searches of other callers, and now none. `workloads/export.yaml`, thousands of rows a second:

| Version | One export | Three exports together |
| --- | --- | --- |
| 474762e | 195 to 200 | 180 to 252 |
| speculation stops at the share | 36 to 75 | |
| the share sizes replies, and speculation may take half as much again | 186 | 24 to 31 |
| requests sized from the last reply, not by halving and doubling | 192 to 199; 143 with a warm-up of 2 s | 116 |
| the same with replies 64 KiB larger | 160, beside three other clusters | 57, with refusals |

**This is a trade:** three exports on one node get about half of their former total rate. A stream that pauses costs the merge a
round trip of its own, so a bound slightly too tight is a cliff. Without the bound of two replies for each source,
the nearest sources took the whole share and one export fell to 400 rows a second.

## A hanging source locked its caller out

Its pages filled the budget and released nothing, and the caller's other searches queued behind them. Fairness is now by
caller and set of sources, and an account below half of the average may be admitted into the overdraft. Keeping a part
of the capacity free instead would cost every load that has one account; that was not built.

The early refusal went by caller alone, so it was first deleted. In `workloads/overload-first-pages.yaml` the node then
planned 20,000 requests only to refuse them, and served 41 to 164 pages a second against 301 to 432 for 474762e. It is
back, once the sources are known: 413.

## Bounds outside the leases

Admission also shrinks by the memory that connections and queues hold, which is measured after each garbage collection and
estimated from the number of goroutines until the next. Each caller's
cheap pages keep an equal part of 2% even then. One reply keeps at
most 4 MiB of rows, or 48 MiB divided by the number of sources that the page may read, and at least one row. A larger reply is requested again with a smaller limit, unless it is a range of which a third fits.

A lease also covers the encoded filters of a long query, and an explanation has a lease until it is written. Two budgets apply before admission:

| Share | What it bounds | The excess |
| --- | --- | --- |
| about 6% | the part of each request header beyond 16 KiB | has its connection closed; so do headers over 2 KiB, beyond 256 of them, while live memory is above about 75% |
| 30%, on a gateway | request bodies of 16 KiB or more, at three times their decompressed size | waits a second, then gets `rate_limited` |
