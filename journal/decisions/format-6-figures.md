# The first figures of token format 6

These are the figures that the manual had at `75e3c777`, before gateways sized their stripes by source and shed load by rank. "The previous release" is d9fd47e2.
[The manual](../../docs/performance.md) has the later ones, but repeats only the main workloads. Pages have 50 rows. Unless a section says otherwise, everything ran on one virtual
machine with 32 AMD EPYC cores, over emulated links that add delay but have no TLS and no congestion window.

## Real servers

`scripts/benchmark-servers` installs and loads the servers below, and searches them from three nodes with default settings. It checks
that each bookmark returns its page again. The rare word is in 1 row of 500. On Dovecot, the pushed filter is an address.

With `-gateways`, each source is read through a [gateway](../../docs/guides/gateway.md) at its end of the link. Each cell is the median and the slowest of up to 10 requests, in ms, and each figure is the median of three runs.
The first five rows [ran side by side](imap-one-round-trip.md#all-servers), and the last three [in sequence](connector-round-trips.md#opensearch-and-all-servers-in-milliseconds); the links give the commits.
The last three rows have no gateway figure, and the rare word was not measured in `newest`.

| Source | Round trip | Bookmark, pushed filter | Bookmark, rare word | Next page, pushed filter | Through a gateway | Next page, rare word | Through a gateway |
| --- | --- | --- | --- | --- | --- | --- | --- |
| PostgreSQL, 300,000 rows | 120 | 134 / 147 | 138 / 144 | 136 / 142 | 138 / 150 | 448 / 461 | 428 / 439 |
| Dovecot, a folder of 20,000 messages | 200 | 222 / 241 | 217 / 230 | 269 / 299 | 263 / 303 | 4,555, for the only page | 658, for the only page |
| Dovecot, 60,000 messages in 5 mailboxes | 300 | 314 / 326 | 313 / 320 | 333 / 345 | 335 / 348 | 2,297 / 2,297 | 465 / 465 |
| MinIO, 5,000 files | 240 | 257 / 262 | 246 / 490 | 334 / 355 | 330 / 402 | 1,958 / 1,978 | 553 / 568 |
| Gitea, 2,000 issues | 100 | 186 / 194 | 293 / 318 | 615 / 696 | 368 / 395 | 2,570, for one page | 2,425, for one page |
| OpenSearch, 200,000 documents | 160 | 176 / 189 | 180 / 385 | 188 / 208 | | 232 / 342 | |
| **All together** | 300 | 307 / 310 | 251 / 490 | 314 / 325 | | 763 / 1,919 | |
| All that serve the order `newest`, in that order | 300 | 305 / 312 | | 361 / 781 | | | |

## Dovecot

These are [benchmarks of the connector alone](../../docs/internals/testing.md#benchmarks) against Dovecot 2.3, on an idle host with 32 AMD EPYC cores.
Each figure is the range of three runs, and pages have 50 rows.

| Benchmark | Case | Result |
| --- | --- | --- |
| `Page` | The next page by sender in a folder of 48,000 messages, 100 ms away | 159 to 171 ms |
| | The same in `oldest`, in which the server's search by date takes most of the time | 355 to 424 ms |
| `ManyMailboxes` | The next page of 500 mailboxes in `newest`, 200 ms away, with default connections | 1.8 s |
| | Their first page | 12.0 to 12.1 s |

## A word in mail

`BenchmarkMailScan` searches one Dovecot folder for a word that 1 message in 500 has, through a gateway 80 ms away with default settings. A page reads about 25,000 messages, and takes one
request to the gateway. Each figure is the range of three runs, and the last column extrapolates the median.

```sh
go test -tags connectors ./internal/testutil/mixedbench -run '^$' -bench MailScan -benchtime 1x -mail 'corpus/*/*.txt'
```

| Mail | Gateway cores | MB for each CPU second | MB/s | Next page, s | 100 GB in one folder |
| --- | --- | --- | --- | --- | --- |
| 76,000 generated plain messages | 4 | 105 to 109 | 147 to 163 | 0.57 to 0.62 | 11 minutes, and 16 of CPU |
| | 32 | 106 to 123 | 155 to 169 | 0.55 to 0.60 | 11 minutes |
| The SpamAssassin public corpus, repeated to 76,000 messages | 4 | 37 to 39 | 111 to 117 | 1.15 to 1.21 | 15 minutes, and 44 of CPU |
| | 32 | 32 to 35 | 146 to 159 | 0.84 to 0.91 | 11 minutes |
| 7,600 messages, each with a PDF or DOCX of 3,000 words | 4 | 7.5 to 8.4 | 29 to 32 | no second page | 57 minutes, and 3.7 hours of CPU |
| | 32 | 5.8 to 5.9 | 107 to 115 | | 14 minutes |

A folder is read on three connections, and Dovecot serves each from one process, which limits plain mail to about 160 MB/s. [`limits.max_concurrency`](../../docs/reference/sources/imap.md#connections) allows more connections.

## A matter

Each figure is the time of one command against one node and its server on loopback, as the range of two runs. The table has rows of about 500 bytes and no text index. The mailbox has the
6,046 messages of the SpamAssassin public corpus. The 500 terms match 43% of the mails and nearly every row of the table.

| Command | PostgreSQL, 1,000 rows | PostgreSQL, 1,000,000 rows | Dovecot |
| --- | --- | --- | --- |
| count of one word | 0.05 to 0.07 s | 9.2 s | 0.36 to 0.47 s |
| report on 500 terms | 0.10 to 0.13 s | 14.9 to 19.6 s | 0.71 to 0.77 s |
| count of `person:` | 0.03 to 0.04 s | 2.5 to 3.3 s | 0.28 to 0.37 s |
| count of `sample:5%` | 0.04 s | 6.1 to 6.7 s | 0.35 to 0.37 s |
| count of `regex()` for a social security number | 0.04 to 0.05 s | 7.0 to 11.3 s | 0.35 to 0.38 s |
| export of a tenth of the rows by their tag | 0.05 to 0.06 s | 2.5 to 3.3 s | 0.14 to 0.16 s |
| production of all rows | 0.21 to 0.34 s | 124 s, in one run | 3.9 to 4.1 s |

```sh
go test -tags connectors ./internal/testutil/mixedbench -run '^$' -bench Matter -benchtime 1x -timeout 30m -mail 'corpus/*/*.txt'
```

## Simulated sources

`fedsearch workload run` starts real nodes, simulated sources and a [load generator](../../docs/internals/workloads.md). Unless a row says otherwise,
there are 60 sources, 80 to 300 ms away. Every page goes to a random node, and every row is checked. No page was wrong, and none of the first table was unserved.

```sh
taskset -c 0-7 fedsearch workload run --seed 901 --warm-up 3s --duration 5s workloads/pushed.yaml
scripts/benchmark -s 901   # runs six of the workloads three times, and prints one table
```

Each workload ran with the seeds 901 to 903, alternating with the previous release, whose figures are in parentheses. A cell with three figures gives each
run, and a single figure is their median. A scan serves only tens to hundreds of pages in a run, so its p99 is one of its slowest pages. The CPU time
includes that of gateways. [The journal](where-the-time-goes.md#one-machine) has the commit, the cores and the numbers of walks.

| Workload | What it does | p50, ms | p99, ms | Source requests a page | CPU a page, ms |
| --- | --- | --- | --- | --- | --- |
| `pushed-think` | 5,000 walks with a pushed filter pause between pages; at page 10 | 280 | 309; 308; 311 (308; 310; 310) | 5 (5) | 1.7 (1.9) |
| | at page 100,000 | 280 | 308; 306; 308 (307; 314; 309) | | |
| `pushed` | 300 such walks do not pause | 279 | 303; 303; 303 (307; 304; 304) | 5 (5) | 1.6 (2.1) |
| `first-page` | first pages | 297 | 313; 310; 336 (309; 323; 344) | 60 (60) | 22 (24) |
| `newest` | the order `newest` | 303 | 308; 307; 305 (308; 306; 308) | 39 (43) | 19 (19) |
| `uneven` | each seed draws a federation of unequal sources; the default order | 281 | 519; 1,012; 341 (540; 1,010; 346) | 11.5 (14.5) | 4.2 (5.0) |
| | the order `newest` | 275 | 632; 707; 320 (628; 706; 329) | | |
| | the order `oldest` | 275 | 986; 1,196; 314 (1,021; 1,196; 316) | | |
| `sites` | 60 such sources behind 10 gateways; the default order | 291 | 689; 446; 334 | 13.4 | 11 |
| | the order `newest` | 212 | 587; 328; 334 | | |
| | the order `oldest` | 244 | 916; 323; 331 | | |
| `thousand-sources` | 1,000 such sources behind 20 gateways, first pages included; the default order | 318 | 2,147; 1,809; 1,077 | 38 | 46 |
| | the order `newest` | 331 | 1,054; 873; 688 | | |
| `scan-1000` | scans for 1 row in 500, with replies of 1,000 rows | 305 | 315; 320; 315 (317; 318; 315) | 38 (38) | 62 (57) |
| `scan-100-opaque` | the same with replies of 100 rows | 320 | 615; 350; 561 (629; 334; 579) | 562 (562) | 175 (197) |
| `scan-newest` | replies of 100 rows, in the order `newest` | 322 | 429; 426; 339 (425; 429; 346) | 602 (597) | 188 (200) |
| `scan-100-unordered` | replies of 100 rows from sources with no known order | 1,465 | 1,816; 1,818; 1,816 (1,819; 1,820; 1,825) | 676 (622) | 367 (324) |
| `clustered` | scans for a word whose rows come in clusters | 295 | 311; 311; 310 (309; 309; 309) | 21 (21) | 34 (28) |
| `scan-1-source` | replies of 100 rows from one source, 200 ms away | 633 | 1,038; 1,030; 1,040 (1,050; 1,046; 1,037) | 402 (403) | 90 (93) |
| `bookmarks` | reopens bookmarks of a scan; the default order | 303 | 317; 309; 309 (308; 308; 309) | 34 (34) | 10 (10) |
| | the order `newest` | 300 | 310; 309; 308 (306; 307; 306) | | |

## Growth

`workloads/full-size.yaml` runs up to 200 nodes and 1,000 uneven sources on the one machine, with two gateways for each 50 sources. Its walks pause for 10 to 30 s.
Each size ran once for 8 s. At the full size the machine's CPU was saturated, and the served pages took 14 s at the median.

| Nodes, sources, walks | p50 / p99, ms | The same in `newest` | Most connections at a gateway | Most descriptors of a node | Most memory of a node, MB | CPU a page, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 20, 100, 2,000 | 316 / 345 | 318 / 338 | 240 | 110 | 88 | 13 |
| 60, 300, 6,000 | 312 / 348 | 320 / 402 | 501 | 262 | 157 | 22 |
| 100, 500, 10,000 | 296 / 465 | 324 / 405 | 779 | 424 | 223 | 28 |
| 200, 1,000, 20,000 | 90% unserved | 92% unserved | 2,975 | 1,386 | 315 | 203 |

## Exports, quotas and slow links

These ran on one node. All but `three-exports` have one source, 100 ms away.

| Workload | What it does | Result |
| --- | --- | --- |
| `three-exports` | three exports at once, on 4 cores | 239,200; 239,400; 238,000 rows/s together (279,200; 280,200; 281,600) |
| `quota-declared` | a scan under a quota of 10 requests/s, or 1,000 rows/s | 989; 986; 986 scanned rows/s (986; 989; 986) |
| `quota-undeclared` | a scan that must learn that quota from status 429 | 657; 655; 651 scanned rows/s (643; 645; 647) |
| `slow-link` | a scan over a link of 20 Mbit/s | 19.8; 19.9; 20.3 Mbit/s (20.0; 19.8; 19.6) |
| `slow-link-large-rows` | an export of 4 KB rows over a link of 100 Mbit/s | 93.2; 90.6; 94.4 Mbit/s (93.1; 90.5; 94.4) |
| `slow-link-readers` | readers beside two exports on a link of 20 Mbit/s | a median page of 113 ms in every run, with 6.3; 7.7; 7.0 Mbit/s in use (6.1; 7.4; 7.2) |
| `latency-step` | pages while the round trip rises to 130 ms | a p99 of 136; 134; 134 ms (134; 134; 134), and 134; 166; 137 for pages of 5 rows (133; 141; 134) |

## CPU time and memory of a page

`BenchmarkPageCPU` runs a node beside a *minimal program*, which opens a token, sends a page's requests, parses the rows and seals a token. Each has one core, and both
read the same 60 sources at the same time. `-binaries A,B` compares other builds, and `-profiles DIRECTORY` saves their profiles.

```sh
go test ./internal/testutil/cpubench -run '^$' -bench . -benchtime 1x
```

Each cell gives three runs on an idle host with 32 AMD EPYC cores. The node has neither TLS nor `peers`. `TestPageCost` limits the requests and the allocations of the same pages.

| Page | Source requests | CPU, ms | Over the minimal program | Memory in flight, KB |
| --- | --- | --- | --- | --- |
| pushed | 5 | 1.56; 1.24; 1.18 | 3.5; 3.1; 3.1 | 229; 186; 184 |
| `newest` | 39 | 7.0; 7.1; 6.4 | 3.3; 3.1; 3.2 | 682; 622; 568 |
| first | 60 | 8.5; 9.4; 8.5 | 3.1; 3.4; 3.2 | 880; 947; 1,120 |
| a scan for 1 row in 500 | 38 | 52; 59; 55 | 3.3; 3.5; 3.3 | not measured |

## Overload

`BenchmarkOverload` finds the peak of a node with one core in a closed loop, and then offers multiples of it in an open loop, for 6 s
after 3 s of warm-up. Every page is checked. In the mix, 1 page in 50 is a scan. The runs with TLS have an RSA key and 50 signed-in users.

```sh
go test ./e2e -run '^$' -bench Overload -benchtime 1x -timeout 20m
```

A cell is the range of three runs, or of two for `newest`, first pages and scans. The kinds ran side by side on six cores each. *Served* is a share of the same
build's peak, and the p99 covers only served pages, as a multiple of the floor of 300 ms. The figures in parentheses are of the previous release, from an
earlier series on the same type of machine. `-overload-binary FILE` selects another build.

| Pages | Peak, pages/s | Served at 3 times, % | p99 | Served at 10 times, % | p99 |
| --- | --- | --- | --- | --- | --- |
| pushed | 738 to 956 (712 to 877) | 71 to 81 (14 to 32) | 1.4 to 1.7 (33 to 37) | 29 to 35 (9 to 10) | 1.3 to 2.1 (18 to 24) |
| pushed, TLS and HTTP/2 | 815 to 824 | 79 to 86 | 1.4 | 12 to 28 | 2.3 to 49 |
| pushed, TLS and HTTP/1.1 | 809 to 863 | 16 to 27 | 29 to 31 | 9 to 10 | 45 to 48 |
| `newest` | 177 (120 to 159) | 89 to 92 (44 to 67) | 1.5 (24 to 25) | 70 to 80 (36 to 52) | 1.5 (26 to 32) |
| first | 130 to 143 (95 to 131) | 93 to 101 (63 to 72) | 1.4 to 2.1 (15 to 20) | 83 to 94 (36 to 67) | 1.5 (13 to 26) |
| scan | 19 to 21 (22 to 29) | 107 to 120 (78 to 108) | 1.5 to 1.6 (5.7 to 7.1) | 109 to 122 (63 to 104) | 1.4 (6.2 to 7.8) |
| mix | 434 to 516 (424 to 580) | 72 to 73 (18 to 66) | 1.4 to 1.8 (25 to 39) | 49 to 63 (13 to 17) | 1.5 to 1.7 (20 to 25) |

- No page was refused at 75% of the peak, or at 70% from 3 s after a burst of three times the peak. The exception is TLS with HTTP/1.1, which lost 0 to 10% and 16 to 90%.
- Without TLS, a second caller with 5 pages a second was never refused. It lost up to 44% at ten times the peak with HTTP/2, and 50 to 63% under either overload with TLS and HTTP/1.1.

## Many uneven federations

Three seeds say little about federations that differ so much. These tests draw 4 to 30 federations that were not used for tuning, and run on a fake
clock, so CPU time does not count. A page is *late* if it takes more than 1.15 times its floor, the least time that the data and the links allow.
The floor of a bookmark is one round trip to the slowest source.

| Pages | Late | Test |
| --- | --- | --- |
| 19,928 next pages of 50 rows | 0.80% | `TestUnevenFederations`, with `-uneven.seed 601 -uneven.seeds 30` |
| their first pages, depending on the order | 0.5 to 2.2% | the same |
| next pages of any size over 60 sources, depending on the order | 1.1 to 1.9% | [`TestWorkloadsOnASimulatedClock`](late-pages.md#results) |
| next pages of 50 rows over 1,000 sources without gateways | 2.8 to 4.7% | the same |
| next pages over logs that are purged while they are read by offset | 0.7% | the same |
| next pages over sources with tight quotas or short replies | 0.6% | the same |
| 5,206 bookmarks of pushed filters, on sources that can seek to a key | 0.48% | [`TestReopeningOnUnevenFederations`](row-list.md#results) |
| 5,227 bookmarks of scans, on such sources | 0.75% | the same |

## Real machines

200 nodes ran on 40 virtual machines of 4 cores, and the simulated sources on 20 machines of 6 cores, 80 to 300 ms away. The network had CUBIC, an MTU of 1,500 and no TLS.
5,000 walks with a pushed filter paused for 2 to 10 s between pages, which makes about 780 resumes a second. Each run measured 15 s, and no page had a wrong row.

A cell gives three runs in ms, alternating with the previous release, whose figures are in parentheses. An unserved page ranks as slower than any other, and U is a percentile
that falls on one. The floor is 300 to 309 ms. The hosts withheld 9 to 21% of the node machines' CPU time, and up to 73% of one machine's, so the p99 varies widely.

| Sources | Pages | p50 | p99 |
| --- | --- | --- | --- |
| 60 equal, with HTTP/2 and gzip | the default order | 308; 308; 310 (308; 309; 310) | 346; 929; 695 (360; 504; 448) |
| | `newest` | 320; 320; 318 (314; 318; 319) | 365; 1,101; 775 (401; 794; 520) |
| | scans for 1 row in 500 | 357; 397; 399 (345; 439; 400) | 419; 2,575; 1,946 (594; 1,295; 1,143) |
| 60 uneven, read directly | the default order | 336; 334; 337 (342; 367; 385) | 1,062; 1,131; 1,805 (U; 2,706; U) |
| | `newest` | 396; 405; 416 (412; 544; 566) | 922; 1,197; 2,007 (U; 4,305; U) |
| 1,000 uneven, at 20 sites with two gateways each | the default order | 339; 342; 347 | U; 1,634; 4,976 |
| | `newest` | 1,461; 395; 550 | U; 2,214; 5,325 |

On the equal sources the p99 rose from 564 ms at 2,500 pages/s to 850 ms at 11,500, and then pages were refused. At the sites, 2,650 pages/s were served at 3,000 offered and 320 at 9,900, and one
request got `internal_error`. Each case below ran once too.

| Case | Result |
| --- | --- |
| Equal sources; the walks do not pause, and 70 nodes are killed | Before, 11,900 pages/s were served and 1.6% refused. Afterwards, 9,100 were served and 5.1% refused. |
| Equal sources; 0.3% of their packets are lost | The p99 is 796 ms, and 1,185 in `newest`. Scans take 7.1 s at the median, and 37% of them are unserved. |
| Sites; one gateway of each is frozen for 8 s, and later the other is killed | No page is refused. The median of the default order is 569 and 488 ms for 2 s, and then recovers. |
| Sites; 0.3% of their packets are lost | The median is 338 ms and the p99 4.0 s, within the range of the runs without loss. |
| Sites; 150 of the walks scan | Scans take 9.4 s at the median, and 36% of them are unserved. The p99 of the other pages is 9.1 s. |

[The journal](where-the-time-goes.md) has the commit, where the time went, and why the slowest pages were slow.

## Other products

`scripts/compare -duration 4s -clients 300 -rounds 3` runs each product on the same 600,000 rows, 80 to 300 ms away, with pages of 50 in the order `oldest`, and
checks every row. It uses OpenSearch 3.5, Trino 434 and PostgreSQL 15. The sources, the product and the 300 clients share one otherwise idle machine with
32 AMD EPYC cores. Cross-cluster search has two modes, and each row has the faster one. A cell is the range of three alternating rounds, of two for 240 sources,
and one round for the word.

| Sources and query | fedsearch: pages/s | p99, ms | KB a page | Cross-cluster search: pages/s | p99, ms | KB a page | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 60 equal sources | 413 to 433 | 897 to 942 | 175 | 234 to 264 | 1,493 to 1,710 | 2,126 | 1.6 to 1.8 |
| 60 sources of 70 to 66,000 rows | 670 to 704 | 519 to 629 | 112 | 296 to 303 | 1,215 to 1,400 | 2,128 | 2.2 to 2.4 |
| 240 equal sources | 314 to 327 | 1,221 to 1,286 | 313 | 62 to 72 | 4,364 to 4,906 | 651 | 4.4 to 5.3 |
| 60 equal sources, and a word that a tenth of the rows have | **32** | 9,157 | 95 | 218 | 1,982 | 2,142 | **0.15** |

The machine's CPU limits both products. On equal sources, a page of fedsearch costs the sources 35 ms and the node 16 ms, and one of cross-cluster search costs
them 67 ms and the coordinator 17 ms. For the word, fedsearch costs the sources 832 ms against 103. It sends
[13 regular expressions](../../docs/reference/sources/opensearch.md#pushdown), which also find the word where the analyzer has joined or split it, and the other product sends one term.

fedsearch on PostgreSQL has no current run on an idle machine. Trino and postgres_fdw ran once, on a shared machine. For one client, a page took Trino 1.9 s and 1,666 KB, and postgres_fdw 35 s and
1,609 KB. [The journal](peer-comparison.md) has every run.

## Missed targets

A test that this table names [was expected to fail](../../docs/internals/testing.md#tests-of-open-bugs).

| Target | Result | What limits it |
| --- | --- | --- |
| A bookmark on real servers within 1.3 round trips | The median meets it, except on Gitea. The slowest bookmark of a rare word does not. | The page on which S3 ends also looks for new files, which takes a second round trip. Gitea's own response time is about one round trip. |
| A list of words or numbers on OpenSearch as fast as whole words | On a large index it takes 10 to 150 times as long, and can exceed `source_timeout` (`TestListOfNumbersTakesFewExpressions`). | A zero-width space could split each word, so [its fragments are searched too](../../docs/reference/sources/opensearch.md#pushdown). |
| The next page of a rare word at the speed of the link | It takes seconds on IMAP, S3 and Gitea. | The engine downloads 25,000 rows for a page, over several round trips. A gateway reads them beside the source. |
| 99.5% of bookmarks in one round trip | Scans miss it. With 61 to 100 sources, 3.2% of pushed bookmarks and 14% of those of scans are late. | A short or empty reply needs a second request. With many sources, the row list may not fit in the token. |
| 85% of the peak under [overload](#overload), with a p99 of 1.5 times the floor | Pushed pages and the mix miss the share, and `newest` at ten times the peak. Most p99s are near the bound. With TLS, a node collapses under clients of HTTP/1.1, and at ten times the peak under those of HTTP/2. | Nine refusals cost most of a pushed page, mostly in the HTTP server and the kernel. A TLS handshake costs more than a page, and precedes the admission. |
| A p99 of 450 ms for scans with replies of 100 rows | Two of the three runs of `scan-100-opaque` miss it. | The slowest pages take about two round trips. The cause was not isolated. |
| A page within twice the [CPU time of the minimal program](#cpu-time-and-memory-of-a-page), with 120 KB in flight for a pushed page and 400 KB for `newest` or a first page | Every run misses each. | [No single cost dominates](page-cpu.md#what-stands-in-the-way), and each request in flight holds a stack of 8 KB. |
| 300,000 rows/s in `three-exports` | Every run misses it by 20%, and is 15% slower than the previous release. | Each export's share of memory bounds its replies. The cause of the slowdown was not isolated. |
| At most 1% of late pages on uneven federations | [Next pages of 50 rows meet it](#many-uneven-federations) on the whole. Pages over 60 or more sources, first pages and pages whose cursors have expired miss it. | [Short and empty replies, bursts and the ends of sources](late-pages.md#what-stands-in-the-way) show in no earlier reply. |
| At most twice the requests of reading each source in sequence, plus one for each source and page | [42 of 720 random walks](range-planner.md#the-causes-of-the-excess) exceed that bound, by up to 49% (`TestEveryWalkKeepsTheRequestBound`). | Parallel reads are already in flight when a source ends or a cluster of matches starts. |
| 500 requests for a page of a scan on one source whose rows have dates but no times | A page takes 585. | Inside a run of ties, a second request must prove that two replies are consecutive. |
| On [real machines](#real-machines), a p99 of 1.3 times the floor over uneven sources | Every run has 2.4 times the floor or more. | A reply of over 14 KB takes several round trips on an idle TCP connection, and a short reply needs a second request. |
| The same within 1.15 times through gateways, and 1.3 times at 0.3% loss | With 1,000 sources, every run has 5 times the floor or more. | One or two busy sites cause most late pages. Nodes then open thousands of connections a second to them. |
| Pushed pages within 700 ms and scans within 1,300 ms while a third of the nodes fails at peak | The run misses both, also before the failure. | Nodes refuse pages while their machines are half idle, and the hosts withheld CPU time. The causes were not separated. |
| 200 nodes and 1,000 sources on one machine | [Half of that size](#growth) works, and the whole does not. | A node's connections grow with the gateways, so their total grows with the square of the size. |
| 800 nodes within 10% of the latency of 200; a p99 of 345 ms and no refusal in `pushed-peak`; a steady p99 from the moment that a node is ready; every workload within 10% of the better earlier release | Earlier designs missed these. | They have not been measured on this one. |
| 1.7 times the pages/s of [cross-cluster search](#other-products), and 3 times on uneven sources | Equal sources are near it, and uneven ones miss it. A search for a word serves a seventh as many. | Each request costs OpenSearch about 1 ms of CPU, and about 19 ms for a word. |

## All real servers, after the last changes

`scripts/benchmark-servers -pages 10 -bench 'MixedFederation/^all$/^(pushed|rare|newest_pushed)$'` ran three times on each commit, alternately, on an idle host. A cell has the next page's
median in each run, and the slowest page of all runs, in ms. The ranges overlap in each case. The host withheld CPU time in the second run of `275ce4e3`.

| Case | `75e3c777` | `275ce4e3` |
| --- | --- | --- |
| pushed | 316, 312, 312; 324 | 312, 316, 316; 330 |
| pushed, `newest` | 353, 346, 350; 752 | 359, 369, 352; 847 |
| rare word | 802, 752, 714; 1,947 | 802, 767, 836; 1,957 |
