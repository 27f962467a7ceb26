# What the fixes after 311a144 cost on the main workloads

311a144 and 98ebfcb ran alternately on an idle machine with 32 AMD EPYC cores, with the seeds 901 to 903. Four workloads ran at a time, each on 8
cores of its own, as `fedsearch workload run --seed SEED --warm-up 3s --duration 5s workloads/NAME.yaml`. `live` ran with the durations of its file.
Every run exited with 0. During the third pair the machine's cores waited for their host, 20 s for 311a144 and 74 s for 98ebfcb in all.

| Workload (walks) | p99 of 311a144, ms | p99 of 98ebfcb, ms | Median requests a page | Median CPU a page, ms |
| --- | --- | --- | --- | --- |
| `pushed` | 313; 303; 304 | 304; 304; 324 | 5.0 to 5.0 | 1.9 to 2.1 |
| `fixed-pages` (150) | 304; 304; 305 | 305; 305; 305 | 5.0 to 5.0 | 4.0 to 4.0 |
| `first-page` (500) | 317; 317; 316 | 320; 318; 316 | 59.9 to 60.0 | 14.7 to 16.1 |
| `newest` (600) | 311; 309; 312 | 309; 308; 316 | 42.9 to 42.9 | 13.3 to 14.4 |
| `scan-1000` (16) | 339; 319; 333 | 335; 325; 353 | 37.7 to 37.8 | 59.6 to 60.5 |
| `bookmarks`, the interleave | 311; 308; 313 | 315; 309; 311 | 33.9 to 33.9 | 10.1 to 11.0 |
| `uneven`, the interleave | 534; 758; 351 | 567; 1,010; 361 | 13.9 to 14.2 | 4.9 to 5.4 |
| `uneven`, `oldest` | 900; 1,197; 322 | 1,115; 1,199; 328 | | |
| `live`, `newest` | 8,766; 8,710; 7,848 | 9,229; 9,450; 14,630 | 11.8 to 11.7 | 4.4 to 4.4 |

`live` left 688, 802 and 777 pages unserved with 311a144, and 813, 779 and 697 with 98ebfcb. Real servers were not measured again. The file of each
bug has the cost of its own fix.

## 42b6b68

The same method, against 311a144.

| Workload | p99 of 311a144, ms | p99 of 42b6b68, ms | Median requests a page | Median CPU a page, ms |
| --- | --- | --- | --- | --- |
| `pushed` | 317; 304; 304 | 304; 305; 310 | 5.0 to 5.0 | 1.9 to 2.2 |
| `fixed-pages` | 306; 306; 305 | 305; 306; 306 | 5.0 to 5.0 | 4.3 to 4.5 |
| `first-page` | 318; 317; 314 | 327; 321; 313 | 59.9 to 60.0 | 15.4 to 15.9 |
| `newest` | 314; 308; 313 | 309; 309; 308 | 42.9 to 42.8 | 13.5 to 14.9 |
| `scan-1000` | 358; 330; 335 | 346; 341; 330 | 37.7 to 37.6 | 62.6 to 62.3 |
| `bookmarks`, the interleave | 316; 308; 312 | 309; 308; 310 | 33.9 to 33.9 | 10.4 to 11.7 |
| `uneven`, the interleave | 596; 761; 347 | 593; 1,012; 357 | 13.8 to 14.3 | 5.7 to 5.8 |
| `uneven`, `oldest` | 996; 1,199; 320 | 1,241; 1,197; 328 | | |
| `live`, `newest` | 9,065; 9,420; 7,641 | 12,670; 9,463; 13,540 | 11.1 to 11.7 | 4.2 to 4.6 |

`live` exited with 1 in the third run of 42b6b68, for [one refused page](../bugs/paging/expiry-during-tail-probe.md). An earlier series is left out of the table,
because its cores waited up to 239 s a run for their host. In it, `live` had one unrecorded violation on each commit with seed 901, and the p99 of its
`newest` was 19 to 20 s against 8 to 9 s. Between dfc307c and 7a40d9f, the median requests and CPU time of these workloads differed by at most 6%.

## 2509c6d

The same method, against 311a144. Every run exited with 0. The cores waited 49 s in all for their host with 311a144, and 140 s with 2509c6d, most of
it in the second pair.

| Workload | p99 of 311a144, ms | p99 of 2509c6d, ms | Median requests a page | Median CPU a page, ms |
| --- | --- | --- | --- | --- |
| `pushed` | 304; 305; 304 | 304; 330; 307 | 5.0 to 5.0 | 1.8 to 2.2 |
| `fixed-pages` | 304; 305; 304 | 304; 309; 305 | 5.0 to 5.0 | 3.9 to 4.5 |
| `first-page` | 348; 320; 318 | 331; 327; 321 | 59.9 to 60.0 | 16.6 to 18.9 |
| `newest` | 308; 310; 307 | 310; 327; 312 | 42.9 to 43.0 | 12.3 to 14.7 |
| `scan-1000` | 336; 328; 327 | 325; 384; 330 | 37.7 to 37.7 | 61.2 to 62.2 |
| `bookmarks`, the interleave | 309; 308; 309 | 309; 310; 311 | 33.9 to 33.8 | 10.0 to 11.3 |
| `uneven`, the interleave | 566; 761; 349 | 543; 1,029; 349 | 13.7 to 14.4 | 5.4 to 5.7 |
| `uneven`, `oldest` | 948; 1,202; 317 | 1,321; 1,224; 322 | | |
| `live`, `newest` | 8,122; 8,527; 8,413 | 9,954; 15,900; 14,690 | 11.5 to 11.4 | 3.9 to 4.2 |

`live` left 811, 797 and 807 requests unserved with 311a144, and 753, 660 and 640 with 2509c6d. Of those, 15, 14 and 14 against 48, 14 and 31 were exports.

## Real servers

`scripts/benchmark-servers` ran alternately on 311a144 and on 211bfa4, whose program is that of 7bad3e9, three times each, on an idle machine with 32 AMD
EPYC cores. Six processes ran its groups side by side. Every bookmark gave its page again. A cell has the median of each run, in ms.

| Source | Next page, pushed: 311a144 | 211bfa4 | Next page, rare word: 311a144 | 211bfa4 |
| --- | --- | --- | --- | --- |
| PostgreSQL | 129; 126; 125 | 129; 129; 129 | 349; 368; 361 | 407; 419; 380 |
| OpenSearch | 181; 184; 180 | 182; 186; 183 | 184; 186; 192 | 200; 206; 211 |
| Dovecot, one folder | 427; 436; 428 | 649; 658; 652 | | |
| Dovecot, 5 mailboxes | 617; 620; 617 | 929; 929; 926 | 3,072; 3,077; 3,069 | 3,103; 3,147; 3,112 |
| MinIO | 549; 556; 541 | 549; 549; 550 | 2,082; 2,138; 2,149 | 2,139; 2,138; 2,112 |
| Gitea | 542; 571; 568 | 542; 570; 563 | 1,987; 2,464; 2,348 | 2,243; 2,338; 2,290 |
| All | 610; 614; 611 | 919; 920; 916 | 675; 765; 803 | 770; 745; 740 |
| All, `newest` | 661; 681; 679 | 1,020; 1,033; 1,015 | 1,350; 1,375; 1,395 | 1,446; 1,442; 1,431 |

The median bookmark of all sources together took 304 to 307 ms on both commits. The slowest bookmark of the rare word on OpenSearch rose from 182 to
187 ms to 364 to 366 ms. The third round trip on Dovecot downloads the address fields, which its own search can miss.

## b767123

The first method, against 311a144, on all workloads of the table in docs/performance.md, which has the results of b767123. Every run exited with 0.
`scan-100-opaque` and `scan-newest` ran 4 walks for 8 s, `scan-100-unordered` 8 for 6 s, and `clustered` 12. `pushed-peak` ran alone on 32 cores for 8 s,
after 5 s of warm-up. `slow-link-readers` and `latency-step` ran for 30 s on 4 cores. The third run of 311a144 waited 218 s for its host.

| Workload | Median requests a page | Median CPU a page, ms |
| --- | --- | --- |
| `pushed` | 5.0 to 5.0 | 1.94 to 2.3 |
| `pushed-peak` | 5.0 to 5.0 | 1.41 to 1.85 |
| `first-page` | 59.9 to 59.9 | 16.2 to 18.7 |
| `newest` | 43.0 to 42.9 | 11.6 to 12.6 |
| `scan-1000` | 37.8 to 37.6 | 62.3 to 63.9 |
| `bookmarks` | 33.9 to 33.9 | 9.8 to 11.3 |
| `uneven` | 13.8 to 14.3 | 5.41 to 5.9 |
| `live` | 11.5 to 11.6 | 4.34 to 4.71 |

`pushed-peak` served 10,432, 10,684 and 6,459 pages/s with 311a144, and 8,486, 8,664 and 7,981 with b767123.

## Single cases

Each table gives the cases that a release made slower than the one before it. Later releases have removed some of these costs.

### 0.4.0

| Case | Cost |
| --- | --- |
| Long runs of ties with no declared order | About ten times the requests in runs of 800. Set `orders_ties_by_id` where it holds. |
| A bookmark of token format 1 | Its first resume reads the consumed rows again, up to 128 replies a source. |
| Fixed pages | Joining two pages takes three requests instead of two. |
| IMAP | A query on the body downloads whole messages. Searches by name download header fields, as do those by address except on Dovecot. |
| An OpenSearch index that sets `dynamic`, even to `strict` | A search reads every document that lacks a searched field. `fedsearch check` warns of it. |
| An OpenSearch `time` inside a `nested` object | Each page of a time order visits every match. |
| Redmine | One more round trip a reply, and time bounds are an hour wider. Set `filter: {time_margin: 0s}` for a server in UTC. |
| Gitea, Graph and `mailboxes_prefix` | One more request for each pull request and review, or to list the mailboxes. |
| PDFs on a small node | More are listed as `too large`. Raise `memory_limit`. |
| A silent node | Its fraction of each source's `limits` stays unused. Remove a lost machine from `peers`. |
| The web page | Next and Previous ask the sources again for a page that it has shown. |
| Token size | A few more bytes a source, so a full token holds slightly fewer sources. |

### 0.5.0

| Case | Cost |
| --- | --- |
| A list of words or numbers on OpenSearch | It reads a part of the index, and has no exact hit count. |
| Turkish or wrapped Japanese text in PostgreSQL | A rare word is scanned for, despite the trigram index. |
| IMAP with several folders | One more round trip after a message was deleted or moved. |
| A source with inexact time ranges | Its last page reads up to 1,000 rows again, in 10 round trips, or more with short replies. |
| The first page from a `start_time` in `oldest` | It needs every source. |
| An OpenSearch `keyword` that many documents lack | A search reads them all if the mappings have ever changed, or without `cluster:monitor/state`. It fails while `_cluster/state` is unavailable. |
| An OpenSearch `keyword` that names people, with `ignore_above` and no text field | A search reads the whole index. |
| A search by address on Dovecot | It downloads address fields, at one more round trip. |
| IMAP's `server_search: text` | It saves no download of a body. Use a gateway. |
| REST | One unfiltered page for a search with a pushed condition. The end of a sortable list takes one or two more requests, or a second pass of up to 10,000 rows. If those keep failing, the source is unverified. |
| An unordered source whose ids and times have no order | More requests with short or fixed replies, and a replay where its replies always end at one row. Several changes at the position can mark all its remaining rows with `may_repeat`. |
| A bookmark of token format 1, over 128 replies deep | Its first resume replays the source. |
| The last page of a review in the web page | It reads the search again to find arrivals, and pauses after 20 s. The audit log shows those rows twice. |
| PDFs | The searched text of two manuals is 26% and 32% longer. |
| `--originals` from S3 | One more request for each object. |

### 0.6.0

| Case | Cost |
| --- | --- |
| An OpenSearch search with a condition | A second round trip. |
| An OpenSearch index with replicas | All searches read the same copy of a shard, which can be its primary, so replicas add no throughput. |
| The last pages of an IMAP folder in `interleave` | They open the folder again. |
| A source with short replies | Up to eight more requests where two replies share no row. |
| A `native` source with inexact ranges | 1 to 10 more requests at its end, or a binary search by offset after `start_time` or a previous page. A source that rejects that offset is listed as unverified. |
| Rows without a readable time that exact ranges omit | They come at the end of their source, which takes about five more requests. |
| An unordered source whose ids and times show no order | An insertion that more than doubles it makes it repeat with `may_repeat`, and fails a count. |
| A full token | A changed source can mark all its remaining rows, and a resumed count can start again. |
| An unordered source with ordered ids or times | One more request and round trip for a page that ends with a reply. |
| Long runs of unordered ties, with opaque cursors and no time range | The end of each run reads all earlier rows again. A run that changes during every pass is refused after 255 repeats. |
| A source that starts with a row without a time | One more round trip for its first rows. |
| A REST address or credential in the form of a project, such as `/teams/legal` or `wiki_token` | Changing it voids new bookmarks. An earlier gateway refuses a stream that a new one began with such a project. |
| A REST list with `cursor` or `link` paging | Its end can take one more request, or a second pass. |
| Gitea | Up to two more requests if a reply has no issue, and two if it has no pull request. |
| Mail and texts of up to 1 MiB that have escapes | The row holds a decoded copy, for a mail in `attachment_text`. That takes more time and memory, and an archive is `too large` sooner. |
| PDFs | The searched text of generated documents is about 27% longer. A phrase can match across a short first or last line of a page. |

## 521ee719 against 62fbb870

The same method, with 6 s of measurement and four series of workloads at a time. `thousand-sources` had the federation of seed 903. No page was unserved or wrong. The first run of 62fbb870 waited 2 s for the host, and the others under 0.5 s.

| Workload (walks) | p99 of 62fbb870, ms | p99 of 521ee719, ms | Median requests a page | Median CPU a page, ms |
| --- | --- | --- | --- | --- |
| `pushed` | 309; 304; 303 | 303; 304; 304 | 5.0 to 5.0 | 1.7 to 1.6 |
| `first-page` (500) | 330; 321; 325 | 325; 324; 323 | 60 to 60 | 14.4 to 14.2 |
| `newest` (600) | 632; 306; 308 | 307; 308; 306 | 38.9 to 38.9 | 10.5 to 10.9 |
| `bookmarks`, the interleave | 310; 307; 309 | 307; 308; 309 | 33.9 to 33.9 | 9.8 to 9.6 |
| `scan-1000` (12) | 630; 317; 318 | 322; 321; 317 | 37.8 to 37.9 | 69 to 63 |
| `scan-100-opaque` (4) | 623; 533; 555 | 626; 534; 566 | 560 to 563 | 183 to 180 |
| `uneven`, the interleave | 520; 1,010; 339 | 520; 1,011; 342 | 11.7 to 11.7 | 4.1 to 4.3 |
| `sites`, the interleave | 684; 453; 340 | 688; 449; 337 | 13.7 to 13.4 | 12.1 to 12.6 |
| `thousand-sources` (50), the interleave | 998; 780; 971 | 1,404; 1,387; 849 | 38 to 52 | 46 to 54 |

`three-exports` delivered 322,000 to 337,000 rows/s with 62fbb870, and 329,000 to 351,000 with 521ee719. So the fixes cost nothing measurable here, except perhaps on `thousand-sources`. Its first pages and the 1,000 source processes
fill the 8 cores, so that row was not isolated from the machine. The costs on real servers are in the file of each bug.

## After the speed work

[The manual](../../docs/performance.md#one-machine) compares `3197aba1` with 62fbb870 in the same way. The CPU time of a page rose by 37% on `uneven`, and by 8 to 18% on most other direct workloads. 521ee719 had no such rise, so the speed work caused it.
In one pair of profiles of `uneven` with seed 902, the two nodes took 7.3 s of CPU time with 521ee719 and 8.9 s with 24963ed7. The links between them account for 1.1 s of that difference, since
[one owner receives a source's large replies](direct-windows.md#decision). That is what the shorter p99 on real TCP costs, so it stays.
The manual's figures of real servers, mail, overload and other products are of `46181ffd`, and those of Dovecot's mailboxes and overloading scans of `f29e1b46`.
