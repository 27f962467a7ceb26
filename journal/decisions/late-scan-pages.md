# Late pages of scans over uneven sources

## Problem

On 60 uneven sources, up to a third of the next pages of a scan were late, and nearly all first pages of the interleave. The figures here are from the simulated clock,
with `preset: random`, 60 sources that cannot search text, and pages of 50. `otter` is in 1 row of 20, `zebra` in 1 of 500, and `walrus` in clusters of 500 rows.

The floor of the interleave counts only the rows between the matches that a page delivers. The turn rule also reads a window of every source in between, and a short
reply, a run of ties or a fixed page at any of them takes a second round trip. Against a plain reader that takes the same turns, 11% of the next pages of `walrus` are
late, and not 28%. Its first page needs 123 requests, where the floor counts 7.

## Changes

Each gain is that of the change by itself, on the seeds up to 32 unless the row names others.

| Cause | Change | Gain | Cost |
| --- | --- | --- | --- |
| On a first page, a source with small replies waited for the first turns of all others. | It reads on unless its first reply has a match, and the first forecast may ask for up to 2.5 replies of each source. | `walrus`: 5.3 to 4.5 round trips, and 334 to 252 requests, with a bound of 2 replies. The last half reply took `zebra` from 4.4 to 4.0. | 10% more requests on the first page of `otter`. |
| In a time order, a source in a burst or a cluster was asked for the rows that its mean spacing implies. | Within one reply, it is asked for the share of the page that it may supply. | 20 sources with bursts: 86% to 24% late, and 16 to 10 requests. | 2.6 to 4.9 rows for each one needed there. |
| A stream without ranges has no spacing, so a time order read such sources in turn. | The merge measures the spacing of the last batch. | First pages of `zebra`: 13.6 to 11.7 round trips, and 8% fewer requests. | With 4 sources it cost up to 4% more requests, so it starts at 8. |
| Such a stream spent a round trip on the cursor at the end of a reply. | A demand that goes on requests that cursor beside the reply. | `otter` in `newest`: 6.3% to 4.3% late. | None measured. Seekable sources lost by it. |
| A scan in a long run of ties had no cursor. | It obtains one from 9 consumed ties on. | 30 sources with dates: 1.60 to 1.39 round trips. | Under 1% more requests. From 3 ties on, short runs cost 11% more. |
| In a time order, a source with an inexact filter was asked for one reply, although nearly all of its rows match. | It is asked for its expected rows and two standard deviations more. | 2 to 8 sources with fixed pages of 25, on the seeds from 101: 3.1% to 0.2% late, and 16% to 0% in pages of 150. | Pages of 150 take 15.5 requests instead of 12, which is 1.8 times the plain reader's. Exact sources take 20.8. See [below](#the-margin-of-inexact-sources). |
| A new scan was admitted with the memory of its samples, and could not grow beside a queue. | The lease includes the rows that the demands are expected to add. | Pages/s under overload: 5 to 11 with 256 MiB, and 2 to 5 with 128 MiB. | With 512 MiB and 50 readers, 31 to 24: such leases had grown beyond the scans' share. |

## Results

The seeds 101 to 124 were not tuned on. A cell is before, then after.

| Pages | Late | Mean round trips | Requests a page | Rows for each one needed |
| --- | --- | --- | --- | --- |
| interleave, `zebra`, first | 88%, 83% | 4.18, 3.73 | 226, 215 | 3.0, 3.2 |
| interleave, `walrus`, first | 96%, 83% | 4.32, 3.50 | 308, 238 | 27, 21 |
| interleave, `otter`, next | 4.8%, 4.8% | 1.08, 1.07 | 24, 24 | 3.0, 3.0 |
| interleave, `walrus`, next | 28%, 28% | 1.41, 1.41 | 69, 70 | 6.2, 6.2 |
| `newest`, `otter`, first | 46%, 50% | 5.21, 4.48 | 96, 92 | 10, 10 |
| `newest`, `otter`, next | 12.8%, 8.3% | 2.66, 2.48 | 43, 42 | 2.8, 3.1 |
| `newest`, `walrus`, next | 11.0%, 8.3% | 2.94, 2.77 | 120, 118 | 5.6, 5.4 |
| `newest`, `zebra`, next | 2.1%, 4.2% | 5.64, 5.49 | 530, 531 | 1.7, 1.7 |

**The target of 1.3 times the floor is missed.** The p99 of `otter` in `newest` fell from 3.1 to 2.0 times its floor, and that of `walrus` in the interleave stays at 2.8.
Real processes ran the seeds 101 to 103 once each for 9 s, on a loaded machine. With under 90 pages in a group they show no change: `walrus` in the interleave had 2.2 to 3.4 before, and 2.4 to 3.4 after.

`overload-first-pages` ran three times on 8 shared cores. It served 8.4, 9.6 and 11.6 pages/s without the larger lease, and 10.9, 12.8 and 13.2 with it, within 484 MiB. One run of d9fd47e2 served 6.8.
There is no run on 32 idle cores.

## What failed

These were prototypes, and none was committed.

| Attempt | Result |
| --- | --- |
| Discount the estimates of a walk with clusters. A source whose cluster has just ended is expected to have 10 matches, and has none. | Next pages of `walrus`: 30.9% to 28.6% late, for 24% more requests. They already take twice the plain reader's. |
| Pool the estimates of sources with few matches. | No fewer late pages, and 5 to 19% more requests. |
| Ask every source with a head for a whole page of matches, within one reply. | 1.6 points fewer late pages of `otter`, but 42 rows for each one needed on equal sources. |
| At least 100 rows for each request after a failed forecast. | 2% fewer round trips. |
| Let an admitted scan grow beside queued scans. | No change. |

## The margin of inexact sources

The first version, whose gain the table of changes gives, added 2.5 standard deviations and rounded up to whole replies. An independent test of the engine found that this broke the bound of twice the needed requests.
A demand for several replies is divided into ranges with a margin of their own, so the rounding bought only further ranges. These are pages of 150 rows from 2 to 8 sources with opaque cursors.

| Demand | Requests for each one needed | Late | Seeds |
| --- | --- | --- | --- |
| One reply | 1.33 | 12.1% | 1, 2 |
| 2.5 deviations, rounded up | 2.29 | 0.5% | 1, 2 |
| The same, with at most two replies | 2.13 | 0.5% | 1, 2 |
| 2.5 deviations | 1.87 | 0.5% | 1, 2 |
| **2 deviations** | 1.79 | 0.4% | 1 to 3 |
| 1.5 deviations | 1.68 | 0.9% | 1 to 3 |
| 1 deviation | 1.54 | 1.9% | 1 to 3 |

On the seeds 101 to 103, the requests fell from 2.32 to 1.79 for each one needed, and the late pages rose from 1.7% to 2.3%.

## The larger lease of new scans

An independent test compared 521ee719 with the larger lease on the simulated clock, where a scan takes no CPU time. A cell is before, then after.

| Node and load | New scans a second | p99 of the resumes |
| --- | --- | --- |
| 256 MiB, 25 readers | 4, 11 | |
| 512 MiB, 12 readers | 18, 18 | |
| 512 MiB, 50 readers | 34, 23 | |
| 1 GiB, 50 readers | 65, 45 | |
| 512 MiB, 50 readers, and 200 others who resume a query without a scan | 25, 22 | 313 ms, 285 ms |

The earlier rate came from leases of 5.6 MiB that grew toward the 9.5 MiB which such a scan takes. Together they exceeded the scans' share, and delayed resumes whose median is 285 ms. So the larger lease stays.

## Readers without pauses

With 640 such readers on the seed 7, the pages waited for two things. One source declares 300 requests a second and was asked for more, which caused all but 3 of 1,217 pages that were late by a queue.
The others waited for CPU, of which the host withheld a fifth. With 160 readers on the seeds 101 to 103, no page was late by a queue, and the slow ones waited neither for memory nor for a connection. Most of them waited for a source whose latency steps up by 100 ms.

## What stands in the way

- **A page discards what it has read beyond its turns,** so each margin costs requests, and the bound on them is reached. A token could store that the next rows of a source have no match.
  The page would then have to wait for replies that it does not need, and the position would pass rows before their turn. It was not built.
- **The turn rule** reads a window of each source for every 10 rows of a cluster. Longer turns for a cluster would make most pages one request, but one source would fill them.
- **A page of a time order that has no row** gets a floor of one round trip, since its reply does not show how far it has read. It takes 16 replies of a source without ranges.
