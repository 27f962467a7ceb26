# A costly source at a site

## Problem

At [full size](where-the-time-goes.md#at-the-limits-again), one of 1,000 sources sends only replies of 200 rows of 8 KB, and one page in six needs it. Its two gateways saturated at about 250 such pages
a second, which is 1,500 of the fleet. `workloads/costly-turns.yaml` has that source behind one gateway of two cores, and every page needs it.

A profile of 521ee719 showed 9 ms of the gateway's CPU time for each page. The source itself takes under 2 ms.

| Part | Share | Cause |
| --- | --- | --- |
| encoding and compressing the site's reply | 50% | A turn takes 10 rows, but the batch had all 200. A site can withhold a row only if it holds a page of earlier ones. |
| receiving the source's reply | 18% | Besides the system calls, the buffer of an HTTP/2 stream doubled up to the size of the reply. |
| parsing and copying its rows | 20% | All 200 were copied and leased. |

Every refusal that was counted afterwards came from the bound on a source's backlog, while the gateway used 1.2 to 1.4 of its 2 cores.

## Decision

- **A gateway trims a batch** 12 KiB after the demand and the goal of its stream (`trimSurplus`). That depends only on the request and the reply, and a page that needs more sends an ordinary second request.
  It also applies to a source that is asked for more rows because its replies are often short. Exports, counts and the first demands of a time order are exempt.
- **A fixed page retains 128 KiB beyond the demand and the goal.** The reply is still parsed and validated to its end. The margin is wider because the collector knows only where the position is expected.
  Only the reads before a stream's first reply do this. With a margin of one row in every read, two tests ended in `cursor_loop`, since each read missed the position again.
- **An HTTP/2 body waits in pooled chunks.** Its buffer had become 75% of the gateway's allocations.
- **A backlog is tolerated if it drains within 400 ms** at the source's recent rate. The former bounds of 64 and 96 streams remain as the least ones.
- **A backlog of the parser selects S2** instead of zstd, as shedding does.

## Results

The machine was shared, with a load average of 78 to 135 on 32 cores, and each run had 8 of them at a higher priority. So the ratios mean more than the rates. The load rises from 100 to 800 pages/s in 14 s, and
the walks have 100 searches. A cell has the rate of the last second before the first refusal, and then the mean of the last four seconds, in pages/s.

| Source and order | Seed | 521ee719 | Now |
| --- | --- | --- | --- |
| 200 rows of 8 KB, seekable, HTTP/2, interleave | 101 | 216, 99 | 425, 276 |
| | 102 | 169, 98 | 365, 417 |
| | 103 | 158, 139 | 416, 329 |
| the same in `newest` | 101 | 123, 102 | 352, 277 |
| 100 rows of 16 KB, unordered, HTTP/1.1, interleave | 101 | 124, 147 | 532, 444 |
| rows of 8 KB, 5% short replies, interleave | 101 | 352, 478 | none refused up to 793 |

The gateways of the first case sent 79 to 86 KB a page instead of 210 to 230. The source's requests and bytes for each page are unchanged.
In `BenchmarkSecondSiteRequests`, trimming left the share of second requests in the interleave as it was, and added at most 1.2% to the requests at the sources.

The next table has single runs at a constant 450 pages/s, or of the ramp to 1,000 for the last two rows. The noise between such runs is about 20%, so it does not separate the last three steps.

| Step | Pages/s served | Gateway's CPU time for a page, ms |
| --- | --- | --- |
| 521ee719, in a closed loop | 165 | 9.0 |
| trimmed batches, in a closed loop | 284 | 4.6 |
| trimmed batches | 215; 291 | |
| and fewer retained rows | 342 | |
| and chunks, at the top of the ramp | about 400 | |
| and the drain time and S2, at the top of the ramp | about 420 | 3.0 |

In `workloads/costly-source.yaml` the site serves ten requests a page, and that source is about a third of the gateway's time. It served 2,631 to 3,314 costly pages, against 2,003 to 2,448. The p99 of the other group was
775 and 1,308 ms, against 730 and 1,002, so its target needs a quiet machine to be judged.

**The limit.** At 3 ms a page, twice the main load takes 0.45 cores of each of the two gateways, where it took 1.3. One gateway reached about 400 pages/s, with one HTTP/2 connection to the source. At full size the source used
0.6 of its 2 cores, so it ends near 800 requests a second. Both put the fleet's limit near 4,800 pages/s, less what the site's other sources take. That is computed, and the full size has not run again.

## Options that lost

None of these was built.

| Option | Why not |
| --- | --- |
| Equal concurrent requests share a reply | A read that was sent before a page began can miss a row that the page's own read would see, so only queued reads could be shared. Walks with different searches or positions gain nothing. |
| Longer turns of such a source in new walks | No row outlives its page, so each page of a long turn reads the whole reply again. More pages would need the source, not fewer. |
| Rotating the window of new walks | It changes the documented order of the sources, and a popular search still has one window. |
| Ending the read once the demand is met | The next cursor and the proof that the reply is whole come last. HTTP/1.1 would lose its connection, and HTTP/2 permits the source to send 2 MiB before a reset reaches it. |
| A range that is expected to hold only the demand | It alone would relieve the source. But that source has bursts and office hours, so its mean spacing says little about the next rows, and a range that is too narrow costs a second request. |
| Withholding the surplus instead of trimming it | A forecast that is too low would merge the whole page again. |

## What stands in the way

- The source still sends 1.6 MB for 10 rows, and the gateway receives and validates all of it.
- A node that reads such a source directly keeps the whole reply, because a second read would cross the WAN.
