# What a site's reply holds, and when it is sent

## Problem

With [one request for each site](site-request.md), nodes and gateways took four times the CPU of a node that reads directly, and the p99 of a resume
was 1.2 to 1.7 times its floor. On real TCP it was worse: a reply of 80 KB on a connection that had been idle took two to four round trips.

A trace of each page's demands and batches showed four causes.

- A page received three to four times the rows that it delivered, and a first page of a time order 18 times.
- Each batch was compressed and written alone. That was 37% of a gateway's CPU, on a loaded machine.
- A time order bounded its goal by the pace of the previous page, which a pause between two bursts exceeds.
- A gateway hedged a slow source after 100 or 300 ms, the delays that suit a WAN.

## Decision

- **A gateway withholds the content that the page cannot reach** (`site.Withholder`). That is every match after a whole page of the site's own matches, and
  every match beyond the proven horizon but the first few. It still sends their keys, from which the merge derives the next horizon. In the interleave a match
  is ranked by its turn, which is known for an unfiltered source.
- **A page that needs a withheld row is merged again** without the limit, and with the failures that it has already waited for. So withholding may depend on
  timing, and changes no page and no token. Only deletions or a failure cause that. It happened on none of the 3,083 pages of the benchmark below, whose sources do not change.
- **Frames are sent in blocks.** A frame waits up to 10 ms for the others, so most replies take one write. A block of up to 24 KiB is compressed with S2, and
  still fits in an initial congestion window. A larger one gets zstd, since its bytes cost round trips.
- **The goal of a time order is the proven horizon,** unless the walk is a scan without a stored one.
- **A scan without a horizon has a goal at every site,** of six times the site's share of the page. After a failed forecast, its demands grow faster than those for a direct source.
- **A page that crosses a WAN hedges at the site after 15 ms,** or later if it waits for a more distant site anyway.
- **Counts and health probes are streams of the site request.** An explanation with counts of 1,000 sources sent each of 20 sites one request, and the node had
  242 sockets before and 243 after it. A count's checkpoint then has 20,000 characters. It cannot fit in a token, since it holds an exact count for each source.
- **The node refuses a reply that contradicts itself:** keys that descend, numbers out of range, or frames after the end of a stream. A row without a time is exempt, because
  an undeclared source can give it the last key wherever it stands. That is why the first version of the check had been dropped.

## Rows and requests

These are counts of `go test ./internal/service/gateway -run '^$' -bench SecondSiteRequests`, whose pages have about 100 rows on average. Each cell has the first pages, then the next ones.
The rows with content come from a trace of the same runs.

| Searches | Version | Rows with content | Second request | Fourth request | Source requests |
| --- | --- | --- | --- | --- | --- |
| pushed, interleave | before | 434, 253 | 1%, 0% | | 31, 14.2 |
| | now | 318, 205 | 1%, 0% | 0%, 0% | 31, 14.2 |
| pushed, newest | before | 1,860, 405 | 0%, 1.2% | | 55, 12.4 |
| | withholding alone | 825, 249 | 0%, 1.2% | | 54, 12.4 |
| | now | 831, 326 | 0%, 0% | 0%, 0% | 55, 13.9 |
| scans, interleave | before | 465, 255 | 39%, 4.2% | | 144, 72 |
| | now | 473, 231 | 17%, 4.2% | 3%, 0.8% | 238, 74 |
| scans, newest | before | 1,109, 267 | 41%, 5.3% to 5.7% | 30%, 1.0% | 201, 102 |
| | now | 526, 188 | 31%, 5.1% | 3%, 0.3% | 362, 108 |

## What the slowest pages wait for

`workloads/sites.yaml` ran once for 20 s with each of the seeds 2 to 6, on 32 otherwise idle cores, with a build that traced each page. It had everything above but the 15 ms hedge.

| Seed | p99 of a resume over its floor: interleave, newest, oldest | The resumes over 355 ms mostly waited for |
| --- | --- | --- |
| 2 | 1.28, 1.24, 1.26 | processors, which the host withheld during this run |
| 3 | 4.18, 4.39, 4.95 | one source, whose single requests took 400 to 700 ms |
| 4 | 1.15, 1.12, 1.14 | two slow requests in a row to one source |
| 5 | 1.31, 1.10, 1.10 | two or three requests in a row to one source, of 20 to 60 ms each |
| 6 | 1.15, 1.74, 1.20 | single requests of 400 ms to one source |

A second site request made at most 0.11% of the resumes that late. The rest is time at the sources, whose slow requests and steps in latency the floor leaves out. `workloads/thousand-sources.yaml`
had 1.23 and 1.53 in one such run, and its late pages of `newest` mostly waited for sources that took 100 ms.

In these runs nodes and gateways took 15 to 24 ms of CPU a page, including the trace, and the gateways about three quarters of it. So the target of 3.7 ms is missed, and no gain in CPU is shown.
The same workload took 10 ms on a loaded machine, which suggests that waking idle threads is a large part. The lag probe therefore samples every 16 ms at low load, instead of every 4 ms.
Neither that nor the 15 ms hedge has been measured, and the final version has not been timed against the earlier one.

## A second attempt at scans and CPU time

The counts are those of the same benchmark, for first pages and then next ones.

| Change | Order | Second request, % | Source requests |
| --- | --- | --- | --- |
| none, with a goal of three times the site's share | interleave | 17, 4.2 | 234, 74 |
| | newest | 31, 5.1 | 358, 109 |
| **six times the share, and twice the rows** (`9cc982a5`) | interleave | 7, 4.2 | 277, 76 |
| | newest | 13, 4.8 | 430, 110 |
| a goal for the next pages of the interleave too | interleave | 17, 2.0 | 254, 162 |
| a horizon of two pages | newest | 31, 4.8 | 362, 131 |

The last two were dropped. Neither brings next pages under 1%, so neither would change their p99.

The CPU time of nodes and gateways for a page, in ms, in three runs on 20 idle cores. Other benchmarks used the remaining 12, and those differed between the builds.

| Build | `sites.yaml`, seed 101, with mostly idle gateways | `overload-sites.yaml` in a closed loop, with saturated ones |
| --- | --- | --- |
| `75e3c777` | 12.7; 12.4; 12.8 | 7.3; 6.5; 6.5 |
| `e1adfaf4` | 13.6; 13.4; 14.0 | 6.8; 7.0; 7.6 |

**The target of 3.7 ms is missed, and the later build is no cheaper.** It counts the sources of each site without a map, which had been 3.7% of a node's profile at 1,000 sources, and it has every other change between
the two. These are the shares of two profiles at 150 sources and 200 pages/s, on a shared machine:

| Gateway | % | Node | % |
| --- | --- | --- | --- |
| system calls | 19 | decoding and checking replies | 19 |
| parsing the sources' replies | 11 | system calls | 12 |
| compression | 10 | the merge | 10 |
| waking and parking threads | 9 | opening the token | 6 |
| a checkpoint for each match | 8 | the row list | 4 |
| dividing the filter | 3 | sealing the token | 3 |

A page of 50 rows reads 400 from the sources in 10 requests, and most of those rows are parsed, encoded, compressed and decoded again. That, and no single function, is the cost. The spare rows are what keeps a page to one round trip.
Computing no checkpoint for a withheld match would save under 3% of a gateway, and was not built.

## Options that lost

| Option | Why not |
| --- | --- |
| S2 for every block, or zstd for every block | On 3,466 blocks of 17 KB on average, S2 left 52% of the bytes at 360 MB/s and zstd 40% at 95 MB/s, on a loaded machine. S2 with Huffman coding left 45% at 210 MB/s. |
| The stored horizon as the goal, and else the pace | Over 8 federations, 0.7% of the next pages took a second request, against 1.5% before and none with the proven horizon. They took 13.3, 14.0 and 15.0 source requests. |
| Four times the pace as the goal | 0.8%, at 13.8 requests. |
| Four times the rows for a scan that has a horizon | Second requests fell only from 5.3% to 4.5%, for 55% more source requests. The iterators size their reads by the rows, and read past the horizon. |
| A goal for the later demands of a page | Which demands share a request depends on timing, so the batches and the token would too. |
| Fetching a withheld row by itself | It needs a second kind of stream and a check that the row is unchanged, and takes the same round trip as merging again. |

## Open

- The next page of a scan still takes a second round trip 4 to 5% of the time, against a target of 1%. More than half of these pages search for words that come in clusters. Where a cluster ends,
  every site must read further, and only one of them can see that.
- [Overload](site-overload.md) has an entry of its own.
- The interleave asks for spare turns in case sources end, up to three times the page in a young walk. With many sites, none can tell that those are not needed.
- A gateway still has a goroutine for each stream, and decodes the filter for each distinct schema.
