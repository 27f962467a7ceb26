# A site is one request

## Problem

A gateway imitated a source. The node planned its reads, and sent one request for each source and each reply. To keep the order
of the interleave, the gateway sent rows that did not match as progress markers, and to keep its own position it packed a second
position into each cursor. So positions, recovery and verification existed twice, the order depended on the gateway, and a node had
connections and queues for every source.

## Decision

The gateway runs the node's own reader, and the protocol carries that reader's interface: a start and a demand go in, and batches come out.

- **One request for each flush.** `site.Dispatcher` gathers the demands of a page, and flushes when the merge has to wait. A demand that
  comes while the merge can go on is often never needed. Exports and counts flush after a short delay instead.
- **Batches count the rows that they scanned.** That is all that the interleave needs, so markers are gone. The entry states the paging of the
  source, and the node plans the same method and window as for a direct one. The order is then the same with any set of gateways.
- **A batch carries checkpoints,** one after each match that is more than 16 rows from the last. A page can end anywhere without asking again.
- **The gateway wraps a continuation only if its method differs from the node's plan,** which happens under an entry of an earlier release.
- **A stream ends by counts:** 1,024 replies, 4 MiB of matches, or its share of replies without a match.
- **The site reads on to a goal.** Once the demands are served, the gateway extends the streams in rounds until it holds the matches of a
  page, or has reached a key that the page cannot pass. A round depends only on the batches before it, so the result is deterministic.
- **Replicas are chosen by the node.** A cut reply continues on another from the last checkpoint. That is safe because a batch depends only on its start.
  A late reply is repeated on another replica outside the budget of hedges: a frozen replica exhausted that budget, and pages then took 3 s.
- **Scopes and value lists are one request for each site too.** The sources of a site share the request that is in flight.

## Second requests

`go test ./internal/service/gateway -run '^$' -bench SecondSiteRequests` walks 100 random searches for 8 pages over 60 random sources at 10 sites, in four
federations. It counts the pages on which any site gets a second request, and the requests that the sources receive.

| Searches | Version | Second request, first and next pages | Source requests, first and next pages |
| --- | --- | --- | --- |
| pushed, interleave | the forecasts for direct sources | 15% and 8.4% | 30 and 14.7 |
| | unfiltered until a batch says otherwise | 1% and 1.1% | 31 and 12.4 |
| | with the goal | 1% and 0.8% | 31 and 12.4 |
| | with a spare fifth of a page | 1% and 0% | 31 and 14.2 |
| pushed, newest | the forecasts for direct sources | 23% and 13.1% | 40 and 16.0 |
| | unfiltered until a batch says otherwise | 10% and 2.1% | 48 and 16.8 |
| | with the goal | 0% and 0.6% | 55 and 18.6 |
| | with the horizon in the token | 0% and 1.2% | 54 and 12.4 |
| scans, interleave | the forecasts for direct sources | 54% and 7.4% | 133 and 71 |
| | with the goal | 39% and 4.2% | 142 and 71 |
| scans, newest | the forecasts for direct sources | 54% and 21.4% | 172 and 88 |
| | with the goal | 41% and 5.7% | 197 and 98 |

`TestPageTakesOneRequestToEachSite` requires one request for first pages, next pages and bookmarks at two uneven sites, in every order and for scans.

## Latency and CPU

These are the medians of three runs on 32 cores, of `fedsearch workload run workloads/sites.yaml --seed 101`, which has 60 sources at 10 sites. `--binary` selects the earlier
build, and `--set federation.sites.count=0` reads the sources directly. The floor is one round trip and the service time of the sources.

| Reader | p99 of a resume over its floor: interleave, newest, oldest | The same for a first page | Source requests a page | CPU a page, nodes and gateways |
| --- | --- | --- | --- | --- |
| gateways of `ee9c3372` | 1.35, 8.10, 3.06 | 3.20, 7.63, 13.28 | 8.4 | 13.8 ms |
| direct | 1.76, 1.53, 1.53 | 1.69, 2.82, 2.99 | 6.3 | 3.7 ms |
| site requests | 1.35, 1.21, 1.29 | 1.40, 1.38, 1.35 | 7.7 | 14.6 ms |

Without the spare fifth of a page, the interleave had 1.80. Seed 102 gives 1.28, 1.67 and 1.35. The target of 1.15 is missed. The gateways take about 70% of the CPU. Their
profile is flat but for compression, which is a fifth to a quarter of it.

`workloads/site-replicas.yaml --timeline` served every page. In the second in which a replica was killed, the p99 was 1.3 times the floor (1.1 to 1.4). In the
second in which one froze, it was 4.9 times (3.1 to 6.1), against a target of 3.5. [Replicas](gateway-replicas.md) and [packet loss](packet-loss.md) have later decisions.

## Options that lost

| Option | Why not |
| --- | --- |
| A goal for the first page of every scan | Each of ten sites then scans for a whole page. Second requests fell to between 25 and 30%, and the source requests doubled. A site with 40% of the sources still gets that goal. |
| Merging at the gateway | The order would depend on which sources share a site, and a token would change when a source moves. |
| Ending a reply after a time | One token could give different pages. |
| Serving the earlier protocol too | It needs the earlier positions and markers. A site runs both binaries during a switch instead. |

## Open

- [The next entry](site-reply.md) continues with the CPU, the second requests and the counts.
