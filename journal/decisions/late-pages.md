# Late pages of sources that are read directly

## Problem

The p99 of a resume was 1.4 to 10 times its floor in the workloads with purged logs, batch imports, metered APIs and uneven sources, and the profile called every second
round trip a scan. `TestWorkloadsOnASimulatedClock` walks those files on a simulated clock, checks every row and names the cause of each late page. `-uneven.trace all`
prints their requests. It has no slow replies and no queues, and each node starts without a history.

## Fallback reads

A token cannot know that an offset has shifted since it was made, or that a source which the walk has read once will cut its next reply short. The node can know
that from other walks, but a page must have the same bytes on every node, and the limit of a request shows in the next token.

| Option | Result |
| --- | --- |
| Start every read from an offset earlier | Not built. A purge of 4 rows a second needs a margin of 100 rows for a turn of 10, which every static source would pay. |
| Store the node's knowledge in the first token | Not built. It takes one request where the next option takes two, but two nodes would answer one query with different tokens. |
| **Send the read that would follow beside the first one** | Chosen. The iterator plans it in any case, and the node's history decides only when it is sent. Late pages of the purged sources fell from 54% to 0.7%, which are the first miss at each source. |
| After a short reply, a range from the next key with the same limit | 2 times the rows, but it cannot follow a reply that holds only the consumed row. In the interleave of 60 sources 1.44% of the pages stayed late after a short reply. |
| **After a short reply, the same read with 8 times the limit** | 1.22%, and 1.12% with first pages and sources without ranges. With at least 80 rows, the turns of `metered-apis` fell from 3.7% to 0.6%. |
| A setting that declares short replies | 0.47%, for 14% more rows. It was not kept, since it would help only those who set it. Most of the difference is a node's first short reply from each source. |

## Other changes

| Change | Gain |
| --- | --- |
| A stream whose demand fills a reply stores the opaque cursor of the next one, so that a lagging cursor costs no round trip. | Late pages of `oldest` over 60 sources: 1.35% to 0.78%. Of `newest`: 1.08% to 0.81%. |
| A run of 3 or more consumed ties obtains its cursor once two more demands would not fit in a reply. | Full replies in `inside-batches`: 3.2% to 0.3%, on different seeds. For scans it cost 9% more requests, so they do without. |
| The first read of a filtered source has 4 times the guessed rows. | Late first pages of `new-searches`: 28% to 15%. |
| The 48 MiB of a page are divided by the sources that it may read. With 1,000 sources each reply had 48 KB, and one of large rows was requested twice. | `newest` over 1,000 sources: about 39% to 8%, on different seeds. |
| A range of which a third fits is read to its end, and not requested again. | The same: about 8% to 4%. |
| `newest` probes for rows without a time only if the walk may end on this page. A source at a frontier cannot store the result, so it was probed on every page. | 1,000 sources that supply their sort keys: 3.15 to 1.58 requests for each one needed. |
| A page leaves out a cluster of over 200 sources that its pace does not reach, and a source in a burst reads a second page. Both follow a loose horizon. | Four walks of 60 pages: 8,885 to 6,801 requests. Four others gained 0.5%. A cluster of 100 made 2.5% of the pages over dates late. |
| Smaller first requests for the three sparse densities. | 5.6 to 5.0 rows for each one needed. Halving that of the dense sources made 8 to 45% of the pages late. |

More spare turns lost; the commit "Try more spare turns for sources that end" has them. Assuming an end during the first round took the interleave of 60 uneven sources from 2.13% to 1.86%,
but cost equal sources up to 1.52 rows for each one needed. Counting the lost spare turns of a source that ends gave 1.70%, for 28% more requests.

## Results

Next pages on the seeds from 301, or from 401 for `metered-apis`, which were not tuned on. A cell is c127036f, then f8b54658.

| Workload and group | Pages | Late | p99 over the floor | Requests for each one needed | Rows for each one needed |
| --- | --- | --- | --- | --- | --- |
| `uneven`, all orders | 31,469 | 1.31%, 0.91% | 1.36, 1.09 | 1.6, 1.6 | 3.2, 3.3 |
| `sites` without gateways, `interleave` | 11,675 | 2.80%, 1.85% | 1.67, 1.45 | 1.5, 1.6 | 3.0, 3.1 |
| the same, `newest` | 11,279 | 1.84%, 1.16% | 1.45, 1.22 | 1.6, 1.7 | 4.6, 4.7 |
| the same, `oldest` | 11,487 | 1.74%, 1.14% | 1.41, 1.18 | 1.7, 1.7 | 3.9, 4.0 |
| `purged-logs`, `purged` | 2,062 | 53.6%, 0.73% | 2.00, 1.07 | 1.1, 1.2 | 3.3, 3.7 |
| `purged-logs`, `clusters` | 2,066 | 2.27%, 2.27% | 1.72, 1.72 | 1.1, 1.1 | 4.4, 4.9 |
| `metered-apis` | 2,660 | 4.44%, 0.64% | 1.83, 1.00 | 1.1, 1.2 | 6.7, 7.5 |
| `batch-imports`, without expired cursors | 5,023 | 2.17%, 0.50% | 1.89, 1.00 | 1.7, 1.7 | 3.2, 3.1 |
| `batch-imports`, `turns` | 3,011 | 30.8%, 30.8% | 10.1, 10.1 | 2.1, 2.1 | 9.3, 9.3 |
| `thousand-sources` without gateways, `interleave` | 1,166 | 12.2%, 2.83% | 3.64, 1.67 | 1.3, 1.3 | 3.3, 3.4 |
| the same, `newest` | 1,033 | 32.7%, 4.65% | 2.72, 1.75 | 1.7, 1.6 | 22.3, 21.8 |

A first page of a time order over 1,000 sources sends 1.03 requests for each source.

Real processes ran once for each version, on a loaded machine and for 20 or 30 s. Pages that were late by a second round trip fell from 66% to 2.2% in `purged`, and from 6.8% to 1.8% in the
turns of `metered-apis`. The p99 over the floor went from 1.96 to 1.66, and from 1.66 to 1.64, so both runs miss the target. Three new nodes each have to learn every source within such a run.
There is no run on an idle machine.

## A second pass

The traces of the remaining late pages showed five causes that a forecast can avoid. Each gain is that of the change by itself on the seeds 1 to 40 of `sites` without gateways,
unless the row names another case.

| Change | Gain | Cost |
| --- | --- | --- |
| The interleave assumes 0.3 ends among sources whose page sizes differ. The first end of a walk shows in no earlier reply, so this is a prior, and equal sources do without it. | Late pages: 1.93% to 1.54%. | 1% more requests here, and 17% in the group `purged`, where no source ends. |
| A run of ties that holds all consumed rows obtains its cursor at once. | 1.93% to 1.86%. | 1% more requests. |
| A page asks the first waiting sources if an end may admit them to the window. | With the two above, over 1,000 sources on the seeds from 501: 2.87% to 1.04%. | 5% more requests, together. One request for each possible end exceeded 2.5 for each one needed among matchless sources. |
| After a failed forecast, a time order extrapolates the rate of each source's last reply. A source in a burst had been asked for one reply at a time. | Pages of 500 rows on the seeds from 501: 2.40 to 1.94 round trips, and a p99 of 13.5 to 8.9. | 5% more requests on those pages. |
| A distant cluster is left out only if that spares a third of the requests. One page had spared 12 of 282, and then needed them. | `newest` over the 1,000 sources of seed 903: 4.34% to 3.66%. None on the seeds from 501. | 0.2% more requests. |

These attempts lost. The last four are on the seeds 1 to 20, in pages of 50 rows.

| Attempt | Result |
| --- | --- |
| Send a fallback early from 0.3% of the resumes on, instead of 1.5% | No change. A node with four times the history has 0.92% of the interleave late by short replies, instead of 1.20%. |
| Read the last turn of a page in full | 1.93% to 1.72% late, for 3% more requests and rows. The assumed ends gain more. |
| Widen the read after a short reply to 24 rows instead of 80 | 7 to 10% fewer rows, but 2.75% of the interleave late instead of 1.92%. |
| Read half as far beyond the horizon | The horizon loosens: 13 to 25% more requests, and 6 to 11% more rows. |
| Read 2.5 standard deviations beyond it instead of 1 | 3% fewer requests, and 2% more rows. |
| Skip the probe for rows without a time where the horizon shows that the source goes on | No change. |

These are next pages on the seeds from 501, which were not tuned on: 50 of them for 60 sources, and 8 for 500 and 1,000. A cell is 75e3c777, then the result of this pass. The last column is the share
of the pages for which the plain reader of the floor itself needs more than one round trip.

| Sources and order | Pages | Late | p99 over the floor | Requests for each one needed | Rows for each one needed | Above one round trip | The plain reader |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 60, `interleave` | 11,326 | 1.69%, 1.29% | 1.57, 1.43 | 1.45, 1.48 | 2.7, 2.7 | 5.7%, 5.3% | 10.2% |
| 60, `newest` | 11,293 | 0.89%, 0.81% | 1.09, 1.03 | 1.62, 1.62 | 4.7, 4.7 | 7.7%, 7.6% | 13.5% |
| 60, `oldest` | 11,441 | 1.10%, 1.01% | 1.21, 1.17 | 1.69, 1.73 | 4.3, 4.3 | 9.0%, 9.0% | 17.2% |
| 500, `interleave` | 1,324 | 2.42%, 1.44% | 1.62, 1.44 | 1.33, 1.40 | 4.1, 4.2 | 3.1%, 2.1% | 0.8% |
| 500, `newest` | 1,293 | 2.78%, 2.78% | 1.75, 1.75 | 1.39, 1.39 | 18.3, 18.3 | 3.4%, 3.4% | 2.9% |
| 1,000, `interleave` | 1,150 | 2.87%, 1.04% | 1.79, 1.18 | 1.32, 1.38 | 3.9, 4.0 | 3.8%, 2.0% | 1.3% |
| 1,000, `newest` | 1,307 | 6.81%, 6.81% | 1.91, 1.91 | 1.65, 1.65 | 25.3, 25.3 | 8.2%, 8.2% | 6.0% |

```sh
go test ./internal/engine -v -run WorkloadsOnASimulatedClock/sites -uneven.seed 501 -workload.seeds 50
go test ./internal/engine -v -run WorkloadsOnASimulatedClock/thousand -uneven.seed 501 -workload.seeds 32 -workload.set federation.source_count=500
```

Through gateways, real processes ran `thousand-sources` with 500 sources of seed 903, three times for 10 s on an idle host with 32 cores. The p99 of a resume was 1.43, 1.19 and 1.44 times the floor in
the interleave, and 1.42, 1.25 and 1.35 in `newest`. With 75e3c777 it was 1.68, 3.52 and 3.62, and 1.73, 3.98 and 3.29. That gain includes the changes of the gateways in between, and the cause of the rest was not isolated.

## What stands in the way

- **Short replies** are three quarters of the interleave's late pages over 60 sources. On a node with a history, 54% of those had already asked for 80 rows or a full reply. Only a greater limit
  would save them, and it would cost every resume of that source its rows.
- **An empty reply** costs any reader a round trip. The floor draws it at the last consumed row, and a read from a frontier at the next row, so the two meet it on different pages.
  Over 1,000 sources that is half of the late pages of `newest`, where 8.2% of the pages exceed one round trip against the plain reader's 6.0%.
- **An expired opaque cursor** of a source without ranges, or inside a long run of ties, takes one round trip to notice and one for each reply up to the position. Each of these
  requests needs the cursor of the one before it, so no reader can save more than the first.
- **The first page of a time order** asks each source for at most 5,100 rows divided by their number. A source that supplies more needs a second round trip, which happens on 5 to 10% of the first
  pages over up to 100 sources, and on all over 1,000.
- **The start of a burst** shows in no earlier reply.
- **Rows.** Over 60 sources, a time order fetches about 270 rows for a page of 50. Of those, 87 come in fixed pages and 54 from the sources that send short replies. The proof of the horizon takes
  a second page of rows. In the interleave, 84 of about 180 come in fixed pages, so the target of 2.5 would leave the other sources no spare row. Over 1,000 sources, fixed pages are half of the rows.
- **Requests.** Of the 7.5 for such a page of a time order, 1.4 go to sources that deliver no row, and 0.35 obtain a cursor that lets two replies overlap. The plain reader sends 5.0.
- **Slow start** outweighs all of these where each reply starts with a window of 14,600 bytes, which `-uneven.window 14600` simulates without compression. Then 61% of the interleave's pages of 50 rows are late, and
  82 to 86% in a time order. The p99 is 6 round trips, and fixed pages alone make about a fifth of the pages late. The narrower read after a short reply saved 2 to 3% of the mean, and half of the read beyond
  the horizon 3 to 4%. So smaller limits are no remedy, and stripes need a gateway.
- **Slow replies** are not simulated here. They decide the p99 of a federation that has a source with a tail or with latency steps.

## The targets of the reader

A figure without a link or a test is from this page.

| Target | Result | Evidence |
| --- | --- | --- |
| Three iterators replace the five old packages, in about 3,200 lines instead of 9,444 | Replaced, but the size is missed: about 9,100 lines. | [The range iterator](range-iterator.md) |
| On unchanged sources, the same rows as the old reader | Met. | `TestWalksKeepTheRecordedOrderAndCost` |
| 1,000 seekable sources in any order, also with a query of 100 addresses; 20 sequential ones with a short query; 1,000 of any kind in the interleave | Met. 44 may be sequential, or 16 beside that query. | `TestMaxSourceCountsWithACatalog` |
| The next page at 500 uneven sources has a p99 within 1.15 times the floor | Missed: 1.19 to 1.44 through gateways, and 1.44 to 1.75 directly. | |
| 1.5 source requests for each one needed with 60 sources | Met in the interleave, with 1.48. Missed in time orders: 1.6 to 1.7. | |
| 2.5 with 500 and 1,000 sources | Met: 1.4 to 1.7. | |
| 2.5 rows fetched for each one needed with 60 sources | Missed: 2.7 in the interleave, and 4.3 to 4.7 in time orders. | [The horizon](horizon.md) has the design's lower bound. |
| 4 from 500 sources on | Missed: 4.0 to 4.2 in the interleave, and 18 to 25 in `newest`. With Zipf sizes and no fixed pages it is 1.4 to 2.5, and 4.9 to 6.0. | `TestResumeOfManySourcesAsksFewOfThemOnce` |
| A first page sends 1.1 requests for each source | Met: 1.03 over 1,000 sources. | |
| One export over 60 WAN sources delivers 100,000 rows/s | Met on `uniform` and `demo`, on a loaded machine. Missed on `random`: 16,000 to 28,000. | [Exports](page-cpu.md#exports), [small pages](export-memory.md#sources-with-small-pages) |
| The next page of 500 mailboxes on Dovecot takes 3 s directly | Met: 1.8 s. | [Many mailboxes](imap-one-round-trip.md#many-mailboxes) |
| It takes 2 WAN round trips through a gateway | Not measured end to end, and likely missed. One request crosses the WAN, but the connector alone takes 0.57 to 0.58 s at 1 ms from Dovecot, on a loaded machine. It opens over 50 mailboxes on its default connections. | `BenchmarkManyMailboxes`, with that round trip |
| 10,000 simulated mailboxes, with under 200 mailbox requests for a next page | Met: 52 to 62 on ten pages. With equal sizes and no bursts, the model of the bounds takes 238. | `TestNextPageSearchesFewOfManyMailboxes`, [bounds](bounds.md) |
| On a node with 1,000 sources, a resume's CPU and memory follow the sources that it reads | Missed: each unread source takes about 1 KB. The idle node fell from 282 to 143 MB. | [Unread sources](page-cpu.md#unread-sources) |
| Changing 200 of 1,000 sources voids no other position, and a stale catalog is refused | Met. | `internal/engine/catalog_test.go` |
| With a site and 30 other sources down, their rows come later, once each | Met. | `TestRowsOfAFailedSiteAndThirtyOtherSourcesComeLaterOnce` |
| Previous pages, start times, counts and exports work at that size | Met. | `internal/engine/frontier_test.go`, `TestCountOfAThousandSourcesContinuesFromACheckpoint` |
| Tight quotas, shifted offsets, expired cursors and first pages of scans have a p99 of 1.3 times the floor | Met for `metered-apis`, and for `batch-imports` without expired cursors: 1.00. `purged` has 1.07 on the seeds from 301, but 1.76 on 501 to 512. Missed for `clusters`, 1.7 to 1.9, for expired cursors, 10, and for the first pages of `new-searches`, of which 15% are late. | |
| Tokens of formats 1 to 5 open | Met. | `TestStoredBookmarksOpen` |
