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

## What stands in the way

- **An expired opaque cursor** of a source without ranges, or inside a long run of ties, takes one round trip to notice and one for each reply up to the position. Each of these
  requests needs the cursor of the one before it, so no reader can save more than the first.
- **An empty reply** costs a round trip that the floor does not count if the source then delivers no row. Over 1,000 sources that is half of the late pages of `newest`.
- **The first page of a time order** asks each source for at most 5,100 rows divided by their number. A source that supplies more needs a second round trip, which happens on 5 to 10% of the first
  pages over up to 100 sources, and on all over 1,000.
- **The start of a burst, and the first end of a source,** show in no earlier reply.
- **Rows.** Fixed pages are half of the rows over 1,000 sources, and 30% over 60. The proof of the horizon takes a second page of rows.
- **Slow replies** are not simulated here. They decide the p99 of a federation that has a source with a tail or with latency steps.
