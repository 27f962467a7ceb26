# One scheduler for each source

## Problem
At `4153d1c` a read passed a bulk gate, a backoff, an admission queue, a watchdog and a deadline that covered the queues too. Each
had been tuned on sources with rows of 500 bytes, no quota and no bandwidth limit. On other sources they stopped the search. A scan at
10 requests/s or at 20 Mbit/s was always refused, because its 128 ranges timed out behind each other. A rise of the latency by 30 ms
closed the gate, and pages with large rows, which counted as bulk, then took 5 s.

## Design
`internal/source/policy` has one queue. The class of a read comes from its work. Each class sees only its own load and that of the
classes above it, so a page is sent as if there were no bulk work, and bulk work repays the rate afterwards. A window of bytes bounds
bulk work, and follows the delay of first bytes. The timeout adds up the intervals in which the source sent nothing.

A window of twice the measured bandwidth times the least latency was rejected without a trial: under jitter, or when the service
time depends on the query, the least latency is far below the typical one, and the window would collapse.

## What each rule gains alone
`go test ./internal/source/policy -seed-count 200`, on a fake clock, with one rule removed at a time. A seed fails if a read fails, if
bulk work alone gets under 80% of the source's capacity (50% under an undeclared quota), or if a page beside ten counts queues or has
a median over 1.5 times its time alone.

| Without | Failing seeds of 200 | Also fails |
| --- | --- | --- |
| nothing | 0 | |
| the pages' own view of the rate | 50 | |
| slots kept for pages | 36 | |
| the bound on background work beside readers | 33 | |
| the rate learned from 429 replies | 28 | |
| the window and that bound | 20 | pages beside 60 scans on two processors |
| counting earlier replies as progress | 7 | |
| the tolerance for jitter | 3 | |
| the periodic drain | 2 | |
| fourfold growth while no queue shows | 1 | a first scan of 64 MB in three round trips |
| pacing after a drain | 0 | pages beside 60 scans, in about three runs of four |
| lowering the baseline to the recent median | 0 | pages beside 60 scans |
| the lesser of two samples as the baseline | 0 | |
| a fast page as a sample of the baseline | 0 | |

The last two matter on rarer seeds. When they were added, the first repaired a seed whose pages took four times as long, and the
second took the failures from 9 to 4 in 1,000. CI runs 60 seeds. Of 2,000, three fail: 467 and 872 get 79% and 69% of the capacity
with `max_concurrency: 2` on a slow link, and 1642 has a median of 1.51 times.

## Results
Real processes, one source at 100 ms, `workloads/sets/constrained.txt`. One run each, on a shared machine of 32 cores with a load average of 30 to 150.

| | Export | Scan |
| --- | --- | --- |
| 10 requests/s, declared; 1,000 rows/s are possible | 970 rows/s | 960 rows/s |
| the same, undeclared | 670 rows/s | 600 rows/s |
| 20 Mbit/s | link 89% busy | 0.85 of the plain reader's time |
| 100 Mbit/s with rows of 4 KB | link **72%** busy | 0.95 of the plain reader's time |

The last export misses its target of 80%. Its replies reach the limit of 4 MiB, after which the planner offers one read at a time.

After a step of 30 ms, the p99 of large pages was 141, 167 and 154 ms at load averages of 28, 152 and 108. The target is 150.

Three readers beside ten counts that were started through `/v1/count`, p50 / p99 in ms:

| | Alone | `4153d1c` | Now |
| --- | --- | --- | --- |
| declared quota | 103 / 203 | 172 / 401 | 103 / 199 |
| undeclared quota | 103 / 108 | 2,410 / refused | 104 / 1,207 |
| 20 Mbit/s | 114 / 124 | refused | 114 / 1,413 |
| 100 Mbit/s, rows of 4 KB | 120 / 131 | 122 / refused | 123 / 1,264 |

The tails remain. A page waits out a `Retry-After` that a count caused, and the window overshoots once while it first grows.

On clean links, in runs side by side, `scan-1-source`, `scan-1000`, `cheap-beside-scans` and `loss` had a p99 no more than 2% above that of
`4153d1c`, and `scan-3-sources` had 743, 864, 718 and 687 ms against 624, 797, 907 and 686.

**`scan-100-opaque` is slower while the machine is short of CPU.** With four nodes and `peers`, at a load average of 110, its median was 693 to
1,341 ms against 503 to 835, in five runs side by side; the worst pair of other runs was 3,414 against 1,206. On one node it was level. Switching
the window off changes little. The scheduler's first commit alone cost 3 to 21% more CPU a page, and the new routing about as much
again. The cause was not isolated further. Each attempt has its own goroutine, and `BenchmarkExecute` went from 4.8 to 10.2 µs, but sending on the
caller's goroutine (`0a0ea8c`) changed the CPU a page by 2% or less.

With three nodes and `source_timeout: 1s`, the slowest refusal of a silent source took 1,129 ms.

## What failed
- A baseline for pages that loaded pages could set. A node whose first page met a full link took that delay for normal.
- Bounding scans, and not only background work, by late pages was built and dropped unmeasured. A scan always has a read in flight, so no page is ever sent alone to
  correct the baseline. Pages beside scans are therefore protected only by the window.
- No drain. A step just below the tolerance left the window at 54% of the link: too little to cut it, too much to let it grow.
- The second hedge gained nothing: the modelled p99 at 1% loss is 603 ms either way.
- Taking a source for hung after one second of silence, as `4153d1c` did (kept in `0f8aa08`, removed in `240423f`). It refused slow queries
  on a healthy gateway. Pages now wait a whole timeout at the start of a real hang.
- The package did not become smaller: 1,850 lines and 38 named constants, against 1,520 and 33. The gate, the backoff and the watchdog are
  gone, but the window, the learned rate and the reports of progress are new.

## Faults that other workloads found
Real processes, one source at 150 ms, one run each on the shared machine.

| Workload | Before | Cause | After |
| --- | --- | --- | --- |
| Readers beside one scan at 20 Mbit/s, three nodes | p50 1,234 ms; 211 in `474762e` | The window grew to 9 MB. | 276 ms |
| The same at 5 Mbit/s (`workloads/slow-link-scan-readers.yaml`) | 8 of 18 pages timed out | The same. | none; p50 1,152 ms, and 605 in `474762e` |
| 400 walks with `allow_incomplete` beside a trickling source | 1,000 rows/s; 8,945 in `4153d1c` | The trickles added up to 1 KiB/s and renewed each other's timeouts. | 7,473 rows/s |
| 429 for 1.5 s, and then a scan | 28 s; 1.9 s in `4153d1c` | The light traffic before the refusal was taken for the quota. | 4.0 s |
| An undeclared quota of 1 request/s, in the model | reads failed; 96% of the requests were refused | The learned rate rounded to zero. | no read fails; over half of the quota is used |
| 5% of slow replies and a small latency step, in the model | 55% of the capacity | Each slow reply cut the window. | over 80% |

The model had missed the first fault because its streams keep a constant number of reads offered, in order. A page offers them in a
burst, in which each reply waits one transfer longer than the last. The window took that for jitter, and a first read that others had
overtaken for the baseline. `link_meter.go` now recognizes replies that arrive back to back, and bounds the window by their rate.

- With that bound alone, 16 of 1,000 seeds failed, most at 70 to 79% of the link: the false jitter had kept the window open. Using the bound
  as a lower limit too repaired them, but took the readers at 20 Mbit/s from 266 to 572 ms, and 70% of it to 555 ms. So the lower limit
  applies only while the source has no readers.
- Starting all background work with one reply stalled concurrent exports for a round trip, and was removed.

Seeds 467, 872 and 1642 now pass and run in CI. Of 2,000 seeds two fail: 1410 gets 78% of the capacity, and 852 has a median of 1.54 times.
Of 6,000 seeds with quotas of 1 to 3 requests/s, 2531 and 5655 exceed the bound on refused requests, by one and by three.

## Counts beside readers on other nodes
With `peers`, small pages go directly, so the owner that schedules the counts saw none of them. Each node now reports the delay of a page
to the owner, about two a second from the whole fleet. Sending a sample of the pages through the owner was rejected unmeasured, since those
pages would wait for a failed owner.

Real processes, three nodes, one source at 100 ms, three readers of pages of 10 rows, and ten counts. The figures are the median and the
slowest page in ms, during the first 10 s of the counts, one run each. Alone, a page takes 104 to 109 ms.

| Source | `390afb7` | With reports, and slower growth after a long transfer |
| --- | --- | --- |
| 20 Mbit/s | 296 / 1,399 | 109 / 426 |
| 20 Mbit/s, rows of 250 bytes | 158 / 452 | 107 / 233 |
| 100 Mbit/s, rows of 4 KB | 213 / 2,221 | 108 / 508 |
| an undeclared quota of 10 requests/s | 381 / 2,379 | 106 / 1,761 |

The counts pay for it: on the three slow links they scan 26 to 51% fewer rows, which is about what they scan on one node.

In the model, 21 of 600 sources still have a median above 1.5 times in the first 10 s. On the worst of them, one reply takes seconds. Two other
cases remain in the model for a reader on another node. Finding an undeclared quota of 2 requests/s with a `Retry-After` of 3 s pauses most of its
first pages. And at 5 Mbit/s two of its pages time out behind the initial window of a source's first scan.

On `slow-link-scan-readers`, the window held whole replies, so one always waited on the link. Pacing the reads at 90% of the link's rate took
the readers' median from 1,105 and 1,721 ms to 678 and 579. Their p99 of 2,510 ms is the initial window.

## Slow connections on a fast link
On real TCP at 0.3% loss, scans of 15 direct sources took 7.9 s at the median, of which 0.6 s were replies and the rest the owner's queue. Without loss, 17% of the scans of one run waited 1.2 s for one source.
Each connection was slow, and two replies that happened to arrive back to back made the link meter take that rate for the link's. Beside readers it then paced the reads one at a time, so every later reply confirmed the mistake.

The meter now keeps the highest rate that all connections have recently reached together, and a reply of less than half that rate is no evidence of a full link.

- The first version forgot the peak after 30 s. The median fell to 1.8 s, but one source was caught again when its peak expired, and its queue grew to 8 s. The peak of the previous period now counts too.
- Sending two reads at once from time to time was rejected unmeasured, since on a link that is really slow each such probe delays a page by a whole reply.

[Where the time goes](where-the-time-goes.md) has the final figures.

## Seeds 1410 and 852
On 1410, some slow reply was always in flight, so no drain emptied the window and the baseline stayed stale. The first read after a drain now
counts as unloaded. On 852 the latency fell by 40 ms, and the old baseline of pages hid a queue of that length. It now follows a large decrease of the
bulk baseline. Following every decrease cut the counts' share of the capacity from 0.45 to 0.37, and following increases too did not repair the seed.
Subtracting the decrease made the baseline negative after one slow reply. None of the first 4,000 seeds failed. Seed 2531 of the tight quotas still does.

## A second ablation
500 seeds and the package's other tests, with one rule removed at a time. Rules that showed nothing were then removed in groups, on 2,500 or 4,000 seeds.

| Without | Effect |
| --- | --- |
| the periodic drain of background work; lowering the baseline to the recent median | none on 4,000 seeds: **both deleted** |
| the lesser of two samples; leaving queue time out of the pause; the first read after a drain as unloaded | 1 seed fails, each |
| the drain; pacing after it; the recent median as the sign of a queue | pages beside 60 scans fail |
| the link's bound; ignoring back-to-back replies for the baseline, or for jitter | the queue of a slow link grows |
| the link's bound as a lower limit | 34 sources get under 90% of their capacity, against 2 |
| suspending that limit beside readers | 2 of 2,500 seeds fail |
| one back-to-back reply as enough on a link known to be slow | 1 of 2,500 fails |
| the lesser of two consecutive delays | 29 of 2,500 get under 90%, against 8 |
| the tolerance for jitter | 9 get under 90% |
| a fast page as a sample of the baseline | 5 of 4,000 medians exceed 1.25 times, against 2 |
| one reply at first beside readers; slower growth after a long transfer; counting a page's delay twice | 26, 29 and 27 of 600 miss in the first 10 s, against 21 |
| slower growth of the learned rate beside readers | the mean p90 of pages is 1.65 times, against 1.45 |
| the least learned rate; growth by `Retry-After`; the growing pause; excused refusals | 12, 11, 1 and 18 tight quotas fail |
| the unconfirmed first refusal; no rate from a source that accepts nothing | their own tests fail |
| ignoring health probes; the weight of concurrent pages; the bound on an unused window; the growth for pages that are held back | little or none, but the model has no probes, one reader and no idle time; kept |

So the package did not shrink: nearly every rule holds up some case.

## A scan under an undeclared quota
A page's end must follow from its token and its sources' rows, and a 429 follows from other users' traffic. So only a count can end the page, and the page takes
its requests divided by the quota. These were considered, and not built:

- A limit of 64 replies for every source would end a page within two minutes at 1 request/s. It would also cut a 1-in-500 page of an
  unlimited source with replies of 100 rows to 13 rows.
- Interim responses would keep an idle timeout from firing, but some HTTP clients take one for the final response.
- A first page could record a learned quota in its token. That needs a new field, and helps no walk that meets the quota later.

## The latency step, again
In four alternating runs on 4 shared cores, the p99 of large pages was 139, 135, 136 and 135 ms, and 160, 138, 135 and 135 in `390afb7`. Nothing was changed for it. The earlier misses
probably came from the machine's load.

## Downloads under `max_concurrency`

A download from an `s3` or `rest` source counts against `max_concurrency` until its client has read it. Downloads never use the
reserved quarter, and one scan or background request may use it while they hold the rest. With `max_concurrency: 1`, or without `peers` and with less than twice
`fleet_size`, a node has only one slot. A download gives it up once a page has waited an eighth of `source_timeout`, and continues with a `Range` request,
which goes before other requests once it has waited 5 s. That needs `Accept-Ranges: bytes` and a strong `ETag` from the source.

Any other download, such as one from a gateway or one whose range is refused, gives up the slot after five eighths of `source_timeout`. It then
reads the original again from its start, and fails with `source_changed` unless the length and the bytes already sent are the same. It holds the
slot for twice the time of that second reading, during which pages can fail with `rate_limited`. After 20 times `source_timeout` of waiting for the
source, it keeps the slot to its end.
