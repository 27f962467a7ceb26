# A bound on the requests of a scan

## Problem

A cursor allows one request at a time, so a word in 1 row of 500 takes 250 round trips on a source with pages of 100. Ranges of times can
be read side by side, but only if their rows can be predicted. The first planner assumed evenly spaced times. With office hours or bursts
most of its ranges came back empty, and a page cost up to 2,300 requests. On random federations whose sources cannot search text, a walk
sent up to 51 times the requests that we now allow.

## The yardstick

The *plain reader* (`internal/sim/workload/oracle/plain_reader.go`) knows which rows a page needs, and reads them in full replies, one request
at a time. It meets the same short and empty replies as the engine, because the simulator now draws them from a reply's first row. It also
pays for proof: a reply starts with the last consumed row, or else the reply before it is read again. It is computed from the data alone.

The **bound** for a walk is twice the plain reader's requests, plus one for each source and page.

## Design

The requests of a scan are the product of two factors, and each has one owner.

1. **Requests for each full reply of rows read**, in `scan/split.go`. A reply costs 1 and earns 1.6 times its fill. The rest is a debt in the token,
   which makes later ranges fewer and wider.
2. **Rows read for each row needed**, in `merge/forecast.go`. A forecast may ask for 1.25 times its expected replies, and 0.8 more for each source.
   It expects no more than the walk's average implies. Until a walk has found matches, it grows by half of what it has read.

The debt alone held the first factor and missed the bound, because a single source was asked for 1.5 to 2.3 times its rows.

## One source, 1 in 500, source pages of 100

`go test ./internal/engine -run UnevenTimes -v`: the first 12 pages of 50, on the fake clock. A cell is requests / round trips a page.
"Before" is 3476874.

| times | plain reader | before | debt alone | now |
| --- | --- | --- | --- | --- |
| even | 252 | 436 / 3.4 | 424 / 3.4 | 402 / 3.5 |
| office hours, 1 million rows | 252 | 921 / 7.3 | 647 / 7.3 | 447 / 8.8 |
| office hours, 10 million | 252 | 707 / 5.7 | 701 / 8.6 | 451 / 9.0 |
| office hours, 100 million | 254 | 462 / 3.8 | 600 / 6.4 | 465 / 5.9 |
| bursts of 500 | 252 | 2,289 / 18.0 | 891 / 15.0 | 460 / 13.1 |
| bursts of 30 | 252 | 2,038 / 16.1 | 590 / 5.7 | 451 / 7.9 |
| a fifth of the replies short | 283 | 1,023 / 11.9 | not run | 476 / 6.7 |
| dates without a clock | 460 | 219 / 20.6, with a fourteenth of the rows | 599 / 22.9, with two fifths | **585** / 13.5 |

A page that ends early at `scan_limit` lowers these means. Now the 12 pages hold at least 96% of their rows, and 92% with dates. Before, they held 79% with
bursts of 500 and 64% with bursts of 30.

Dates miss the target of 500. A day is a run of 548 ties, which only a cursor can pass. Two replies to an opaque cursor share no row, so each takes a
second request, and the plain reader itself needs 460. The engine takes 1.4 times that.

Dense office hours became slower for no saving. The earlier planner kept the spacing of the dense stretches, and this one keeps only the mean.

## Each rule alone

Each line turns one rule off, or changes it, in the planner as it was at that step.

| rule | with | without |
| --- | --- | --- |
| while ranges overflow, the keys that they span count as read | bursts 427, dates 571 | 490 and 712 |
| a range holds at least twice the ties before the position | dates: 12.8 round trips, 1.25 times the plain reader | 19.8 and 1.46 |
| a debt widens ranges by at most 4 | bursts: 10.8 round trips, full pages | 19.0, and pages with a fifth of their rows |
| the first 24 reads of a round divide an overflow whatever the debt | bursts: 461 / 13.1 | none do: 436 / 15.8, with short pages; all do: 486 / 10.8 |
| expect no more than the walk's average | worst walk 2.7 times the bound | 6.3 |
| 1.6 requests for a full reply, not 1.45 | 60 sources: p99 of 1 round trip | 1.7, for 3% fewer requests |
| ranges of replies that their bytes limit, 4 at once | export of 4 KB rows at 100 Mbit/s: 2,740 rows/s | 2,277 (one run each, shared machine) |

## Random federations

`go test ./internal/engine -run RequestBound -v -uneven.seed 201 -uneven.seeds 30`. These seeds were not tuned on. Walks have 8 pages. A cell is before / now.

| walks | requests a page | plain reader | mean round trips | walks above the bound | worst, times the bound |
| --- | --- | --- | --- | --- | --- |
| 120 pushed, interleave | 9 / 9 | 6 | 0.99 / 0.99 | 1 / 0 | 1.03 / 1.00 |
| 240 pushed, time order | 14 / 10 | 3 | 0.99 / 0.97 | 16 / 1 | 1.8 / 1.02 |
| 96 without text search, interleave | 77 / 36 | 22 | 1.63 / 1.49 | 34 / 6 | 14 / 1.5 |
| 184 without text search, time order | 152 / 52 | 24 | 2.03 / 2.09 | 75 / 24 | 26 / 1.6 |
| 24 scans for a clustered word, interleave | 219 / 126 | 69 | 2.15 / 2.66 | 19 / 7 | 21 / 1.9 |
| 56 scans for a clustered word, time order | 422 / 88 | 33 | 3.88 / 3.53 | 46 / 16 | 51 / 2.2 |

**The bound does not hold for every walk.** 54 of 720 exceed it, where 191 did. Summed over a federation's walks, 2 of 30 exceed it, by 1% and 4%, where 26 did.
[The causes of the excess](#the-causes-of-the-excess) has the later figures.

The excess is a round that is in flight when the walk meets a cluster of matches or the end of a source. A planner that spends only what it has earned
would keep the bound by construction. It was not built: by calculation, 60 sources with pages of 100 would need two round trips for their first pages
and often later, since they use 556 of the 620 requests that the bound allows.

## What failed

| attempt | result |
| --- | --- |
| the limit on widening, for every range | a walk never ended: a source that starts each range with empty replies was divided again on every page. It now applies only to a range that has shown a row |
| dividing an overflow into 4 parts at first, not 2 | bursts: 663 requests for the same round trips |
| fuller parts of an overflow, from 0.8 to 1.6 replies | no gain |
| 2 opening ranges and 4 for each reply read, not 12 and 8 | 25 of 288 walks above the bound, against 27 |
| growth by 0.35, not 0.5 | 24 of 288, but a p99 of 4 round trips for clusters, against 3 at that step |
| narrower ranges while the spacing rests on less than a reply | no gain |
| half more rows for a split demand without a residual filter | no gain in late pages; removed |
| learning a gateway's capacity from its first reply of a page | `BenchmarkSeekableSource`: 576 to 495 ms in one case of four, for a quarter more requests (one run, shared machine). The token would have to hold it |

## The causes of the excess

The rounds of each walk above the bound were listed source by source. They showed five causes that a forecast can avoid.

**One source ends each page.** A source under a quota, or without ranges, ends a page after 16 replies without a match. The other sources had been asked
for a full page, and their rows were discarded. The token now holds the rows that such a page scanned, and the next forecast stops an eighth beyond them.
That needs no model of quotas, ties or gateways. `TestScanBesideLimitedSource` has one source with pages of 20 and 5 requests a second, and pages of 200.
A cell is without / with that rule and the later ones. The mean round trips rose by at most 0.2.

| sources, order | requests a page | times the bound |
| --- | --- | --- |
| 4, interleave | 1,170 / 112 | 8.37 / 0.80 |
| 60, interleave | 1,788 / 1,749 | 0.89 / 0.87 |
| 4, newest | 55 / 40 | 0.93 / 0.67 |
| 60, newest | 678 / 411 | 1.30 / 0.79 |

Each line below adds one rule to the planner as it was at that step. A cell is the walks above the bound, those above 1.25 times it, and the worst ratio.

| cause | rule | seeds | without | with |
| --- | --- | --- | --- | --- |
| one source ends each page | as above | 201 to 230 | 51, 17, 2.2 | 48, 12, 2.2 |
| a cluster of matches starts | the interleave's forecast uses the matches of the unfinished turn | 201 to 230 | 48, 12, 2.2 | 44, 10, 2.2 |
| | in a time order, a source that falls short while it has matches starts no search | 1 to 50 | 89, 25, 2.1 | 82, 19, 2.0 |
| the source ends | 4 opening ranges and 2 for each reply read, not 12 and 8 | 1 to 50 | 98, 41, 3.5 | 89, 35, 2.1 |
| two margins are added | the margin of a source shrinks with its share of the rows before the horizon | 1 to 50 | 89, 35, 2.1 | 89, 25, 2.1 |
| the spacing is wrong | a demand ends at the key of its horizon | 1 to 50 | 81, 19, 2.0 | 72, 20, 2.0 |

The last rule also took one source of `TestPlannerOnOddTimes` from 3,320 requests to 1,380. In another seed of that test, a source whose next row was a match
was searched like the others. It is now asked for at most a page of its own matches, which takes about 20 requests a page in place of 450.
Fewer opening ranges have a price: the slowest page of a rare word on one source with even times takes 9 round trips, not 7.

Seeds that were not tuned on, by `go test ./internal/engine -run 'RequestBound/seed/^5' -v -uneven.seed 501 -uneven.seeds 30`. "Before" is 2bab6af.

| 720 walks | before | now |
| --- | --- | --- |
| above the bound; above 1.25 times it | 69; 20 | 42; 7 |
| worst walk; worst federation, times the bound | 3.74; 0.99 | 1.49; 0.96 |
| requests a page | 47.6 | 44.0 |
| mean round trips; late pages of any size, half of the walks without text search | 1.74; 5.1% | 1.77; 5.3% |

`TestPlannerOnOddTimes` failed on 6 of the 3,000 seeds from 600,000 on. It now passes on the 3,000 from 900,000 on.

**The bound still does not hold for every walk.** `TestRequestBound` holds it for each federation and for 9 walks of 10, and holds 1.5 times it, plus one
request, for each walk. Some other seeds exceed that, such as 218 at 1.7. Three causes remain:

- A round is in flight when a source ends or a cluster starts. Only reading in sequence avoids that.
- The two factors of the design multiply to exactly 2, so a bursty source with small pages exceeds the bound by its variance.
- A source without any row of the filter sends an empty reply first. The plain reader does not ask it, so its 2 requests are twice the bound.

Dates without a clock stay at 585 requests. A day of 548 ties takes 6 replies and 5 second reads, which is 502 for the 25,000 rows of a page without any margin.
The target of 500 needs a cheaper proof that two replies are consecutive, not a better plan.

| attempt | result |
| --- | --- |
| the rows of a limited page bound a walk over one source too | dates: 488 requests, but only because the pages became shorter, at 17 round trips in place of 13.5 |
| that bound only if the limiting source sent no parallel reads | 32.3 requests a page against 30.7 |
| a full reply repays 1.45 requests, with ranges of the same size | 23 walks above the bound, beside three other rules, but a p99 of 2 round trips on 60 sources |
| a debt above the demand stops urgent divisions | 83 walks against 89, but bursts take 14.1 round trips, not 13.0 |
| a search grows by the replies of recent pages, not of the walk | 47 walks against 48, and a p99 of 4 round trips for clusters |
| a range holds the longest run of ties seen in the page | 45 walks against 48, and dates take 3 more round trips |
| no spare replies while any source has a debt | 27 of 245 scans above the bound, against 35, with the same worst walk and 1.6% more round trips |

## Limits

- A gateway's reply ends after a fixed amount of work, far below its limit. The planner does not learn that capacity, so it reads a gateway in sequence.
- The first page of a rare word on one source takes about 9 round trips with even times, and can end at `scan_limit` with uneven ones.
