# One round trip on uneven federations

## Problem

The forecasts were tuned on 60 equal sources. On the federations of `workloads/uneven.yaml`, 14% of resumes took more than 1.15
times their floor. `TestUnevenFederations` walks those federations on a fake clock, checks every row, and names the cause of each
late page; `-uneven.trace CAUSE` prints its requests. `TestScanCost` does the same for scans. The row order did not change.

## Each change

Seeds 1 to 40, 16,000 resumes for each order. Each line adds to the one above it. A cell is late resumes / requests a page / rows
for each row needed.

| change | interleave | newest |
| --- | --- | --- |
| before | 13.5% / 7.3 / 2.15 | 14.5% / 16.4 / 3.97 |
| spare turns for sources that may end | 7.1% / 9.0 / 2.61 | the same |
| spacing of the dense stretches; a margin on split demands; one short reply no longer sets the size of ranges | 6.8% / 8.8 / 2.39 | 13.7% / 16.4 / 3.59 |
| 8 times the limit after a short reply; in a time order, a budget of spare rows | 5.8% / 8.6 / 2.56 | 10.8% / 15.7 / 4.07 |
| a bit for each bursty source, which is asked for `page_size - rank` rows | the same | 5.9% / 16.4 / 6.64 |

Without the budget but with the bit, `newest` had 7.2% / 16.2 / 6.00.

**Ends.** No source announces its end. The chance of one is estimated from the sources of the walk that have ended, so 60 equal
sources pay nothing (5.1 requests, 55 rows), and a federation with many small ones pays 1.7 requests a page.

**Bursts.** The bit is set by a count above the model, or by rows after the head that are too close in time. With a false-alarm
chance of 1 in 1,000, pages 10 to 14 of 60 equal sources took 6.07 rows for each delivered; with 1 in 10,000, 5.65.

**The margin of each open source.** 4 standard deviations in place of 3.6 took the late pages of 60 equal sources from 0.34% to 0.13%, for
0.1 to 0.2 more rows for each delivered. A sortable source without ranges went from 7.95 to 8.04 rows, and its test's bound from 8 to 8.1.
The table of seeds 101 to 130 was measured before this change.

**Regular sources.** `scripts/compare` gives each source one row in each interval of 150 s. Its 18 late pages of 100 were not caused
by bursts, as was first assumed, but by too few repeats: some pages need 50 heads. `TestPageCost/oldest,_jittered_intervals` had 17.1%.
Counting on no repeats where they are rarer than chance left 2.3%. The rest came from bounds that the token rounds to the same value;
opening up to three such ties left 0.6%, at 50.1 requests a page against 49.7.

## Seeds 101 to 130, not tuned on

`go test ./internal/engine -run Uneven -v -uneven.seed 101 -uneven.seeds 30`. A cell is before / after.

| order | late resumes | p99 over the floor: median seed | worst seed | seeds within 1.15 | requests a page | rows for each needed |
| --- | --- | --- | --- | --- | --- | --- |
| interleave | 14.4% / 6.1% | 2.62 / 2.00 | 4.27 / 3.49 | 2 / 3 | 7.3 / 8.6 | 2.35 / 2.86 |
| newest | 14.5% / 4.9% | 2.45 / 1.85 | 22.0 / 4.00 | 3 / 8 | 17.0 / 16.6 | 4.17 / 6.92 |
| oldest | 17.4% / 7.0% | 2.54 / 2.00 | 18.2 / 11.3 | 3 / 5 | 20.4 / 20.5 | 4.44 / 6.58 |

The target of 1.15 at p99 is missed. Percent of resumes that are late after the changes, by cause:

| order | short or empty reply | demand above `max_page_size` | source without ranges | forecast too low |
| --- | --- | --- | --- | --- |
| interleave | 3.1 | 1.0 | 1.4 | 0.6 |
| newest | 2.0 | 1.8 | 0.4 | 0.8 |
| oldest | 1.8 | 3.0 | 0.7 | 1.5 |

## What remains

- **Short and empty replies.** The floor counts one request, but such a reply forces a second. The larger limit helps only after the first
  one, and a walk over many sources seldom returns to the same. Factors of 16 and 32 gained 0.1 points.
- **A demand above `max_page_size` that crosses a pause.** Where the rows resume after a night or between clusters is unknown until a
  reply shows it. Of 931 such late pages, 610 crossed a pause, 201 were in a run of ties that needs a cursor, and 42 had a range that overflowed.
- **Sources without ranges.** Each reply repeats the anchor, and a time order needs one row beyond the page. The floor counts neither.

## Scans

1 in 500, source pages of 100, on the fake clock.

| change | effect |
| --- | --- |
| a horizon in time, not a margin for the matches of each source | `newest` with source pages of 1,000: 52% of pages above one round trip and 4.55 rows for each needed, then none and 1.12 |
| the horizon is capped at the scan limit; 60% of it is requested when a cluster ends | clustered: about 145 requests a page, p99 of two round trips |
| the spacing in full precision within a page | its 5 bits of mantissa swallowed every small update; late pages of 60 sources fell from 18% to 10% |
| 2.5 standard deviations of spare rows in a split demand, paid for by a turn margin of 2.5, not 3 | 7% late at 1.57 rows for each needed, then 0.9% at 1.59; a turn margin of 2.2 gave 2.7% at 1.52 |
| narrower ranges while the spacing rests on few rows | early pages of `newest`: 2 of 44 late, then none; clustered: p99 of 2.7 round trips, then 2 |

On real processes every page still took two round trips. The connection pool made a large reply wait for a busy connection with an open
window, and did not count it as demand, so it never grew. Waiting only for replies of 64 KiB or more took `scan-100-opaque` from p50 578 and
p99 613 ms to 313 and 349. That left source pages of 1,000 rows waiting (p50 417 ms), so the pool now waits only while a body on a cold connection takes
longer than the wait (309 ms). The emulated link has no slow start, so neither rule is measured on a real network.

CPU of a page of 39,000 rows in 563 requests, one node without peers, load average 25: 117 ms. JSON parsing takes 20%, sending and receiving
26%, keys 9% (the time is 5%), the filter 7%, and the scheduler 9%. No single cost is left whose removal reaches 25 ms, which would be 0.6 µs a
row with the kernel's copy. With peers the owner and the node both parse and filter, and the page takes 184 ms.

## Real processes

Emulated links, every row checked, one run each, with `peers`. The 32 cores were shared (load average in the last column). Figures of the
release in parentheses come from earlier runs.

| workload | floor, ms | p50 / p99, ms | requests, rows for each needed | CPU, ms | release: p99, requests, rows, CPU | load |
| --- | --- | --- | --- | --- | --- | --- |
| `pushed` | 300 | 279 / 303 | 5.0, 1.10 | 2.1 | 302, 5.0, 1.00, 1.4 | 38 |
| `newest`, 1,000 walks, three runs | 300 | 303 / 311, 447, 483 | 42.3, 5.84 | 14 | 307, 76, 5.82, 11 | 67 to 82 |
| `scan-100-opaque`, four runs | 300 | 313 to 419 / 349, 405, 482, 674 | 570, 1.58 | 170 | 1,809, 353, 1.39, 81 | 25 to 58 |
| `scan-1000` | 300 | 309 / 415 | 37, 1.43 | 83 | 309, 39, 1.55, 35 | 12 to 26 |
| `scan-3-sources` | 200 | 414 / 432 | 628, 1.67 | 149 | (21,000) | 26 |
| `scan-1-source` | 200 | 622 / 833 | 420, 1.11 | 108 | (52,000) | 26 |
| `scan-newest` | 300 | 314 / 341 | 610, 1.67 | 183 | (2,680) | 41 |
| `scan-newest-clustered` | 300 | 304 / 624 | 109 requests, 8,000 rows | 41 | (4,300) | 42 |

The scans had a warm-up of 8 s, but for the first run of `scan-100-opaque`. After 4 s, while the pools still grow, 3 sources had a p99 of
1,508 ms and 1 source 1,920. In `uneven`, the p99 of a resume over its floor was 1.3 to 4.1 on the seeds 101 to 105, and 2.0 to 8.4 with the release.

`scripts/compare`, load average 40 to 45:

| product | in one round trip | KB a page | 100 clients: median ms, pages/s | 300 clients: pages/s |
| --- | --- | --- | --- | --- |
| cross-cluster search | 100% | 2,143 | 761, 128 | 167 |
| fedsearch on OpenSearch | 100% | 97 | 361, 226 | 313 |
| fedsearch on PostgreSQL | 100% | 169 | 756, 126 | 134 |

An earlier run, before the rule for regular sources, had 82% in one round trip and 170 pages/s against 96. PostgreSQL's rate is what the
comparison's 32 connections to the farthest source allow.

## Designs that lost

| design | result |
| --- | --- |
| four times the budget when the whole walk is bursty, without a bit for each source | 8.7% late against 5.9%; one dominant source hides the bursts of the others |
| a weaker prior of equal shares | no gain beside the bit |
| 200 rows of a bursty source, not 50, where that takes several requests | 0.4 points for 3.6 more requests a page |
| ranges for twice the demand | 0.2 points for 0.7 to 2 more requests a page |
| a memory of 12 replies for the spacing of pushed filters | 0.2 to 0.3 points worse than 3; scans keep 12 |

Not built: an upper time bound on OpenSearch requests. It cuts the cost of a request on a large shard from 8 to 2 ms, but an empty reply then no
longer shows the source's next row, and on the 10,000 rows of `scripts/compare` a request costs 1 ms either way. There a page has rows of 44
sources, so it cannot come down to 30 requests.

# Second design: a bound first, and a model where it saves traffic

## Problem

The floor above counted one request whatever a page needed, so it blamed the engine for every short reply. It is now the time of the plain reader
([range-planner.md](range-planner.md)). By that floor the next pages were already close to their target, and the faults were elsewhere: the first page of a
time order, requests to sources whose rows are months away, and the first page of a common word.

## Seeds 201 to 230, not tuned on

`go test ./internal/engine -run 'TestUneven|UnderQuota|CommonWord' -v -uneven.seed 201 -uneven.seeds 30`, pages of 50. "Before" is 3476874, by the same floor.

| | before | now |
| --- | --- | --- |
| late next pages, of 19,469 | 1.39% | 1.17% |
| next pages above one round trip, whatever their floor | 3.39% | 3.57% |
| late first pages: interleave; newest; oldest | 1.6%; 32.8%; 30.1% | 1.6%; 2.1%; 3.3% |
| rows for each needed on a first page of `newest` | 6.8 | 13.4 |
| late pages 2 to 5: interleave; newest; oldest | 2.6%; 1.6%; 2.8% | 2.3%; 0.9%; 1.5% |
| requests of a next page of `newest` (plain reader 3.2) | 12.8 | 8.8 |
| under a quota of 10 a second: requests for each that delivers a row; late pages | 6.91; 24.7% | 1.44; 16.2% |
| first page of a word in half of the rows, 20 sources of 10 KB mails | 314 MB, 13.6 round trips | 20 MB, 1 |

Seeds differ much. The 12 seeds of CI have 1.89% late next pages (3.70% before), and the seeds 25 to 48 have 1.72%. Half of the late pages follow a short
reply: the plain reader asks for 1,000 rows and gets enough, where the engine asks for 11.

## What changed

- **A source without a known head is asked for its bound.** That one rule serves first pages, start times and the turn to a previous page. It costs 3,060 rows in place
  of 420 on a first page over 60 sources.
- **The token holds the pace of the last page,** in 10 bits. A head that is more than four pages away gets one request at most, and under a tight quota a head beyond the
  page gets none. By ranks alone the quota's ratio was 3.0 to 4.8 on three random federations.
- **A word is sampled first,** with 100 rows of each source. A source with fewer than 3 matches goes on by itself. The first page of a rare word pays one round trip for that.
- **Regularity is measured on the first 50 rows of a page.** In a page of 1,000 even regular sources repeat, so the page of 50 after it opened too few heads, and was late 42
  times of 60. `TestPageCost/oldest,_changing_page_size` has no late page in 240.
- **A page learns its rate of matches before each forecast.** It did so only at its end, and a first page crawled in requests of a few rows.

## Each rule alone

Seeds 1 to 24, about 14,700 next pages of 50. Each line turns one rule off, from 1.99% late at 13.1 requests a page. A figure for one order says so.

| rule | late without it | verdict |
| --- | --- | --- |
| spare turns for sources that may end | 4.59% | kept. Two spare turns once any source has ended gave 2.34%, and 6.7% on pages 2 to 5 of the interleave |
| rows after the head that are too close in time mark a source as bursty | 3.99% | kept |
| a budget of spare rows in a time order | 2.85% | kept |
| a bursty source stays so for some 8 pages | 0.4 to 1.0 points more in a time order | kept. 32 pages gained 0.1, for a fifth more rows on equal sources |
| an opaque cursor is sought at the rows that will be consumed, also when more are asked for | 2.27% | added |
| larger limits after a short reply, on sources without ranges too | 2.17% | added |
| 50 rows of the bound even if they take several requests | 0.2 points more, and 9% of first pages | kept |
| a count above the model marks a source as bursty | 2.08% | kept; it is one term |
| the probe for rows without a time only beside a likely read | 1.90%, at 16.7 requests | added |
| the exact probability of a small burst | 2.00% | removed |
| larger forecasts after a miss in a time order | 1.99% | removed |
| the largest shares, not the mean, size the spare turns | 0.07 points more in the interleave | removed |
| 400 rows before repeats are counted on | no more late pages, and 1 request fewer (with the rule for rounded ties off too) | removed |
| a prior of 8 rows of each source for the shares | 0.1 points fewer with 0.5 to 2, and 1 to 2 requests fewer | now 1 row |
| one pooled estimate for sources with a single match | no change on scans | removed |
| `requestWholePage` | the rule for unknown heads covers it | removed |

Two new rules lost. Not topping up a source whose likely rows were already requested changed nothing. Closing heads that are 8 pages away at the walk's pace saved
only 0.7 requests a page.

The forecasts did not become smaller. Seven rules went, but the pace, the sample and the budget of replies came, and the files grew from 770 lines to about 900.

## What a page can reach

The forecasts now stop where the limits of a page will end it, and a demand of a time order ends at the key of its horizon.
[range-planner.md](range-planner.md#the-causes-of-the-excess) has each rule's gain. The 12 seeds of CI still have 1.89% late next pages. These are the seeds 501 to
530, which were not tuned on, by `go test ./internal/engine -run TestUneven -v -uneven.seed 501 -uneven.seeds 30`:

| pages of 50 | late |
| --- | --- |
| next pages, of 20,212 | 1.19% |
| first pages: interleave; newest; oldest | 1.8%; 4.2%; 2.9% |
| pages 2 to 5: interleave; newest; oldest | 2.8%; 1.3%; 1.8% |

**IMAP.** The interleave charged its budget one reply for each window of 200 rows, but earned one for each reply of 4,096. So it asked a folder for about a window
at a time. Both now count replies. `scripts/benchmark-servers -pages 3 -bench MixedFederation/imap/rare`, one run each on a shared machine:

| a word in 1 message of 500 | before | now |
| --- | --- | --- |
| interleave, slowest next page of 5 mailboxes | 25 requests, 8.3 s | 3 requests, 3.1 s |
| interleave, one folder of 20,000 | 8 s | 6 requests, 5.2 s |
| `newest`, one folder of 20,000 | 9.4 s | 15 round trips, 7.4 s |

The plan of `newest` was not at fault, and the load of the machine differed between its runs. Its limits are 200, 3,896, four of 4,096, and 16 after the last row.
The connector takes about two round trips for each of them.

# Third pass: the misses against the releases

[release-comparison.md](release-comparison.md) found three workloads with more round trips or requests than a release. These runs have seed 711 and
few walks, with the sources, nodes and load on four shared cores. Each was run once. A cell is p50 / p99 in ms, and requests a page.

| workload, walks | release | 390afb7 | b2df698 |
| --- | --- | --- | --- |
| `clustered`, 8 | 474762e: 299 / 313, 21.6 | 304 / 613, 21.6 | 298 / 321, 21.8 |
| `page-size-10`, 100 | 474762e: 180 / 295, 1.0 | 180 / 302, 1.8 | 180 / 296, 1.0 |
| `scan-100-unordered`, 4 | 4153d1c: 1,491 / 1,584, 626 | 1,729 / 2,083, 621 | 1,484 / 1,540, 641 |
| `loss`, 1,200 | 474762e: 289 / 621, 5.2 | 290 / 629, 6.3 | 288 / 611, 5.3 |
| `mixed`, 600, its pages | 474762e: 293 / 446, 7.2 | 296 / 539, 9.0 | 296 / 588, 8.1 |

**The probe for rows without a time** went to each source at its second turn, which is pages 7 to 66 of 10 rows. Only a source's end needs it, so it
now goes ahead only where the model of ends gives a chance of 1 in 10,000. That alone made 0.07% more of the interleave's pages late, because the last
rows of a range waited for the probe even if the page ended before them. Now only the end waits. Late next pages fell from 1.44% to 1.36% in the
interleave, and from 1.25% to 1.09% in time orders. A draft seemed to reach 1.05% with 3% fewer requests, but it skipped the probe, and `TestLiveSources` lost rows.

**A cursor in the middle of a window.** A scan expected to consume, say, 1.5 of its 4 windows, so the planner sought a cursor there, and the next reply
repeated half a window. Rounding up to the window took 60 sources without a key from 5.96 round trips and 702 requests a page to 4.83 and 644, on the fake clock.
Expecting the whole demand to be consumed gave 4.68 and 691.

**The end of a cluster.** A source whose rows had all matched got almost no margin. `clustered` has two queries, and page 34 of one was late, as the only
next page in 400. The margin now grows with the share that the whole walk rejects. The gain is small: on 24 other queries no next page was late either way, and with 10
sources 5.1% are, in place of 5.8%. It costs 4% to 7% of the requests of a clustered scan on the fake clock.

**`mixed` is still 12% above 474762e in requests.** The likely cause, which was not isolated, is the second request that proves the position of a source
without ranges. Its p99 falls on a few short replies. Without think time and scans, over 25 s, it is 478 ms against 531.

**Early pages of a time order.** A source that has had few rows by chance was asked for too few. A share below the mean now gets the margin of the mean. On pages
10 to 20 of 400 walks over 60 equal sources, 13 of 4,400 take a second round in place of 39, for 3% more rows. Raising the share itself gave 10, but
broke the limit of 6 rows for each delivered.

## Each rule alone

The seeds are 1,001 to 1,048 with text search (26,387 pages), and 1,001 to 1,024 without (1,548 pages). A rule that changed nothing there was also tried on the cost tests.

| rule | without it | decision |
| --- | --- | --- |
| at most 32 replies of a source without ranges | no change | removed |
| the reply budget grows with the replies of the current page | 0.1% to 0.7% fewer requests | removed |
| a filtered source of a time order stops at the reachable rows | 0.1% more requests | removed |
| its first demand goes on until 3 matches | no change | removed |
| the horizon ignores bursty sources that are not filtered | no change | removed |
| the horizon allows for the error of the rates | 0.2% fewer requests | removed |
| a row list repeats the merge's requests if those are far fewer | no change on 6,030 reopened pages | removed |
| a row list reads a source that ended in one reply from its position | at most 51 requests a page, not 94 | removed |
| 5% of margin for the spacing | 5% fewer requests on 60 equal sources (with the error of the rates off too), but a walk of seed 408 at 1.92 times the bound | kept |
| an eighth more rows for several turns | 3.5% late on 3 half-matching sources | kept |
| a sparse first turn takes its whole window | a first page of 3 round trips, not 2 | kept |
| the matches of the unfinished turn | a walk of seed 7 at 2.19 times the bound | kept |
| opening rounded ties | 2.3% late on regular sources, not 0.6% | kept |
| telling clusters from sparse matches | never: a p99 of 5 round trips, not 2; always: 5% more requests | kept |
| one request for a far head; the pace of the second half; the pace bounds the horizon | 3%; 1%; 3% more requests | kept |

The merge did not become smaller: the removed rules were short, and the three above took their place.

## Late pages

`go test ./internal/engine -run TestUnevenF -v -uneven.seed 3001 -uneven.seeds 30`, pages of 50, before the margin of the mean share. A cell is 390afb7 / after.
First pages gained from asking the unknown heads for 5,100 rows together, not 3,600.

| seeds | next pages | first pages: interleave | newest | oldest |
| --- | --- | --- | --- | --- |
| 501 to 530 | 1.19% / 1.13% | 1.8% / 1.8% | 4.2% / 2.3% | 2.9% / 2.4% |
| 3,001 to 3,030 | 1.75% / 1.70% | 1.6% / 1.6% | 2.8% / 1.5% | 2.9% / 1.8% |

The target of 1% is missed. Short replies cause 60% of the late pages. Widening to 256 rows after one gained 0.08 points, but such a reply exceeds its
memory share with rows of 4 KB, so it was not kept.
