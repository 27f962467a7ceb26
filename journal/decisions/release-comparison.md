# This version beside the releases

## Question

On each workload, take the release with the lower p99. This version should be no more than 10% worse than it in p99 or in source
requests, unless a guarantee requires the cost. All 50 workloads were run, and 33 are within 10% in both figures.

## Method

One virtual machine with 32 AMD EPYC cores ran nothing else. For each workload and seed, `474762e`, `4153d1c` and `53c5b31` ran one after
another on the same cores, in an order that rotated with the seed. The seeds 901, 902 and 903 were not tuned on. The sources, the
workloads and the load generator were always those of `53c5b31`:

```sh
taskset -c CORES fedsearch workload run --seed 901 --warm-up 3s --duration 5s --binary BUILD workloads/pushed.yaml
```

- Several workloads ran at once, on disjoint cores. Most therefore had fewer walks and a shorter run than their files say; [Every run](#every-run) has the flags.
  A regression that needs the full load can be missing here.
- `474762e` has no peers, and ran with `--set engines.peers=false`. It cannot load the configuration of `live`.
- A scan or a slow link serves only a few pages to a few hundred in a run, so its p99 is one of its slowest pages.
- The page of an export is the rows between two checkpoints.

No page of any build was wrong. The host withheld 32, 10 and 5 s of CPU time during the three seeds, of about 6,600 s used by each.

## Medians of three runs

Latencies are in ms. U means that the percentile falls on an unserved page. Where it does in both builds, the unserved shares of the workload's pages are compared.
Requests are source requests a page, over all groups of a workload.

| Workload | Release | p99: release; now | Change | Requests: release; now | Change |
| --- | --- | --- | --- | --- | --- |
| `bookmarks`, bookmarks | `4153d1c` | 601; 309 | -49% | 201; 33.9 | -83% |
| `bookmarks`, newest | `4153d1c` | 1,022; 308 | -70% | 201; 33.9 | -83% |
| `cheap-alone` | `474762e` | 303; 306 | +1% | 4.95; 4.98 | +1% |
| `cheap-beside-scans`, cheap | `4153d1c` | 329; 330 | 0% | 12.3; 13 | +6% |
| `cheap-beside-scans`, scans | `474762e` | U (27.6%); U (30.8%) | **+12%** | 15.3; 13 | -15% |
| `clustered` | `474762e` | 308; 311 | +1% | 21.3; 21.2 | 0% |
| `export` | `474762e` | 240; 114 | -52% | 2; 2.89 | **+45%** |
| `faults`, strict | `4153d1c` | U (4.67%); U (4.13%) | -12% | 19.4; 16.9 | -13% |
| `faults`, small-pages | `4153d1c` | U (4.67%); U (4.13%) | -12% | 19.4; 16.9 | -13% |
| `faults`, incomplete | `4153d1c` | U (4.67%); U (4.13%) | -12% | 19.4; 16.9 | -13% |
| `faults`, newest | `4153d1c` | U (4.67%); U (4.13%) | -12% | 19.4; 16.9 | -13% |
| `few-sources` | `474762e` | 296; 296 | 0% | 2.36; 2.36 | 0% |
| `first-page` | `474762e` | 316; 317 | 0% | 59.9; 59.9 | 0% |
| `first-page-sparse` | `474762e` | 602; 610 | +1% | 62.8; 65.2 | +4% |
| `fixed-pages` | `474762e` | 303; 304 | 0% | 4.97; 5 | +1% |
| `giant-and-empty` | `4153d1c` | 521; 300 | -42% | 5.84; 5.66 | -3% |
| `half-kept` | `474762e` | 303; 304 | 0% | 8.2; 7.85 | -4% |
| `hot-query` | `474762e` | 292; 295 | +1% | 2.99; 3 | 0% |
| `kill-third` | `474762e` | 305; 306 | 0% | 5.04; 5.04 | 0% |
| `latency-step`, large | `474762e` | 134; 134 | 0% | 1.88; 1.08 | -43% |
| `latency-step`, small | `474762e` | 133; 134 | +1% | 1.88; 1.08 | -43% |
| `latency-step-scan`, scan | `474762e` | 2,764; 1,674 | -39% | 1.6; 23.4 | **+1362%** |
| `latency-step-scan`, small | `474762e` | 133; 167 | **+26%** | 1.6; 23.4 | **+1362%** |
| `live`, all-sources | `4153d1c` | U (4.18%); U (5.1%) | **+22%** | 12.2; 10.9 | -11% |
| `live`, few-sources | `4153d1c` | 3,405; 2,507 | -26% | 12.2; 10.9 | -11% |
| `live`, small-pages | `4153d1c` | 4,072; U | **unserved** | 12.2; 10.9 | -11% |
| `live`, incomplete | `4153d1c` | U (4.18%); U (5.1%) | **+22%** | 12.2; 10.9 | -11% |
| `live`, newest | `4153d1c` | 4,573; 12,530 | **+174%** | 12.2; 10.9 | -11% |
| `live`, oldest | `4153d1c` | 3,786; 2,964 | -22% | 12.2; 10.9 | -11% |
| `live`, export | `4153d1c` | U (4.18%); U (5.1%) | **+22%** | 12.2; 10.9 | -11% |
| `loops`, strict | `4153d1c` | 848; 839 | -1% | 6.23; 6.12 | -2% |
| `loops`, small-pages | `4153d1c` | 558; 419 | -25% | 6.23; 6.12 | -2% |
| `loops`, incomplete | `474762e` | 558; 455 | -18% | 6.83; 6.12 | -10% |
| `loops`, newest | `4153d1c` | 560; 480 | -14% | 6.23; 6.12 | -2% |
| `loss` | `474762e` | 607; 603 | -1% | 5.25; 5.28 | +1% |
| `loss-early-hedging` | `4153d1c` | 410; 348 | -15% | 10.5; 8.57 | -18% |
| `mixed`, pages | `474762e` | 453; 523 | **+15%** | 7.32; 8.2 | **+12%** |
| `mixed`, scans | `4153d1c` | 442; 441 | 0% | 8.71; 8.2 | -6% |
| `newest` | `474762e` | 309; 308 | 0% | 76.1; 42.9 | -44% |
| `newest-burst` | `474762e` | 557; 311 | -44% | 76.7; 43.5 | -43% |
| `overload-first-pages` | `474762e` | U (62.9%); U (71.1%) | **+13%** | 61.9; 59.7 | -4% |
| `overload-scans` | `474762e` | U (69.5%); U (73.8%) | +6% | 37.5; 35.7 | -5% |
| `page-size-10` | `474762e` | 295; 297 | +1% | 1; 1 | 0% |
| `page-size-1000` | `474762e` | 312; 314 | +1% | 60; 60 | 0% |
| `pushed` | `474762e` | 303; 303 | 0% | 5; 5 | 0% |
| `pushed-offsets` | `474762e` | 302; 303 | 0% | 5; 5 | 0% |
| `pushed-peak` | `474762e` | 510; 1,684 | **+230%** | 5.01; 5.01 | 0% |
| `pushed-think`, page-10 | `474762e` | 303; 303 | 0% | 5; 4.99 | 0% |
| `pushed-think`, page-2000 | `474762e` | 302; 303 | 0% | 5; 4.99 | 0% |
| `pushed-think`, page-100000 | `474762e` | 302; 303 | 0% | 5; 4.99 | 0% |
| `quota-declared` | `474762e` | 2,479; 2,377 | -4% | 19.9; 19.8 | -1% |
| `quota-undeclared` | `474762e` | 2,615; 2,609 | 0% | 12; 16.9 | **+41%** |
| `scan-1-source` | `4153d1c` | 1,671; 1,052 | -37% | 439; 399 | -9% |
| `scan-100-offsets` | `4153d1c` | 345; 325 | -6% | 378; 384 | +2% |
| `scan-100-opaque` | `4153d1c` | 339; 571 | **+68%** | 573; 563 | -2% |
| `scan-100-unordered` | `474762e` | 1,767; 1,819 | +3% | 346; 635 | **+84%** |
| `scan-1000` | `474762e` | 314; 323 | +3% | 39.2; 37.7 | -4% |
| `scan-3-sources` | `4153d1c` | 772; 638 | -17% | 709; 447 | -37% |
| `scan-bursts` | `474762e` | 2,426; 2,260 | -7% | 19.4; 412 | **+2024%** |
| `scan-newest` | `4153d1c` | 340; 424 | **+25%** | 607; 600 | -1% |
| `scan-newest-clustered` | `4153d1c` | 689; 705 | +2% | 114; 99.8 | -12% |
| `scan-short-replies` | `4153d1c` | 2,013; 1,629 | -19% | 541; 119 | -78% |
| `short-pages` | `4153d1c` | 895; 882 | -1% | 7.09; 6.09 | -14% |
| `slow-link` | `474762e` | 8,059; 5,893 | -27% | 25; 28.2 | **+13%** |
| `slow-link-large-rows` | `474762e` | 875; 1,146 | **+31%** | 1.18; 1.24 | +5% |
| `slow-link-readers`, readers | `474762e` | 474; 1,218 | **+157%** | 1.52; 1.36 | -11% |
| `slow-link-readers`, export | `474762e` | 921; 6,654 | **+622%** | 1.52; 1.36 | -11% |
| `slow-link-scan-readers`, scan | `474762e` | 24,740; 23,590 | -5% | 1.77; 2.21 | **+25%** |
| `slow-link-scan-readers`, readers | `474762e` | 1,236; 2,423 | **+96%** | 1.77; 2.21 | **+25%** |
| `three-exports` | `474762e` | 240; 132 | -45% | 2.12; 4.76 | **+125%** |
| `uneven`, interleave | `4153d1c` | 760; 536 | -29% | 16.1; 13.8 | -14% |
| `uneven`, newest | `4153d1c` | 710; 649 | -9% | 16.1; 13.8 | -14% |
| `uneven`, oldest | `474762e` | 898; 901 | 0% | 15.2; 13.8 | -9% |

## More than 10% worse

### In latency or unserved pages

| Workload | Cause |
| --- | --- |
| `pushed-peak` | Every run left pages unserved; `4153d1c` did in one, and `474762e` in none. A page takes 1.31 ms of CPU against 0.88, so the saturated machine serves 24% fewer. The surplus walks fill the slowest node's memory ([request-path.md](request-path.md#what-a-waiting-page-holds)). |
| `cheap-beside-scans`, `overload-first-pages` | These overload one node on purpose. It delivers 6% fewer rows/s than `474762e`, and more than `4153d1c`. The likely cause is CPU time too. The cheap pages are no slower. |
| `scan-100-opaque`, `scan-newest` | Not isolated. The median page takes one round trip and the requests are no more, but the slowest of about 100 pages takes up to two. `4153d1c` had such a page in one of these six runs. |
| `slow-link-readers` | The exports yield to the readers, whose median page takes 112 ms on a link of 100 ms. That leaves the link 30% busy and the exports under a third of their rate, which no guarantee requires. The readers' tail is probably the window's first growth ([scheduler.md](scheduler.md)). |
| `slow-link-scan-readers` | The readers' slowest page waits behind the scan's initial window. The cause of the further requests was not isolated. |
| `slow-link-large-rows` | Not isolated. The figure is the longest time between two checkpoints of an export that delivers 23% more rows/s. |
| `latency-step-scan` | The reader's tail was not isolated. It runs beside a scan that `474762e` hardly advances: both groups together get 67 rows/s against 44. That also explains the requests. |
| `mixed` | Not isolated. The runs' p99s overlap, at 457 to 525 ms against 449 to 525. The requests probably prove the positions of sources without ranges; `4153d1c` sends more. |
| `live` | Not isolated. Sources change and nodes fail at times that differ between runs. Still, the unserved share was higher with each seed, and the p99 of `newest` exceeded 12 s with two. |

### Only in requests

| Workload | Cause |
| --- | --- |
| `scan-100-unordered` | They pay for the guarantee that an insertion or a deletion loses no row. An opaque cursor may hide an offset, so a second request verifies each reply ([positions.md](positions.md)). |
| `scan-bursts` | The pages differ: `474762e` ends them nearly empty, and delivers 2 rows/s against 38. |
| `quota-undeclared` | The planner splits the scan as if there were no quota. It may not react to status 429, because of the guarantee that a token always gives the same page. |
| `export`, `three-exports` | An export asks only for the rows that fit its share of `memory_limit` ([export-memory.md](export-memory.md)). They deliver 4% and 51% more rows/s. |
| `slow-link` | Not isolated. Parallel ranges are sized below a full reply. |

`overload-scans` is within the limit by its unserved share, but delivers 16% fewer rows/s than `474762e`.

## An earlier comparison

`b0d54ec` was compared on 26 workloads, with the seeds 701 to 703 and, except in `newest`, all their walks. Four ran at once on shared cores, and `474762e` did not
alternate with the others. These were more than 10% worse than the better release:

| Workload | p99 in ms: release; `b0d54ec` | Later work |
| --- | --- | --- |
| `clustered` | 311; 611 | [forecast.md](forecast.md) |
| `page-size-10` | 302; 419, with 80% more requests | the same |
| `scan-100-unordered` | 1,877; 2,173, with 98% more requests | the same |
| `pushed` | 304; 381 | [request-path.md](request-path.md) |
| `fixed-pages` | 303; 342 | the same |
| `pushed-peak` | 1,950; 2% unserved | the same |
| `scan-100-offsets` | 786; 899 | the same |
| `scan-newest` | 579; 683 | |
| `slow-link-large-rows` | 980; 1,161 | |

## Every run

The settings are the cores, `--warm-up` and `--duration` in seconds, and `--walks`; a dash is the file's value. Semicolons separate the three seeds, and commas the groups,
in the order of the medians' table. Requests and CPU time are for one page. An empty cell of CPU time or rows/s was not recorded, and one of unserved pages is zero.

| Workload | Settings | Build | p99, or p50/p99, ms | Requests | CPU, ms | Rows/s | Unserved, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bookmarks` | 6, 3, 5, - | `53c5b31` | 303/310, 300/309; 303/309, 300/308; 303/309, 300/307 | 33.7; 33.9; 34.3 | 9.59; 8.7; 8.35 | |  |
| | | `4153d1c` | 622, 1022; 516, 772; 601, 1614 | 182; 201; 206 | | |  |
| | | `474762e` | 1784, 2151; 1772, 2154; 1693, 2163 | 405; 401; 381 | | |  |
| `cheap-alone` | 4, 3, 4, - | `53c5b31` | 279/306; 279/305; 279/308 | 4.98; 4.98; 4.97 | 1.32; 1.49; 1.44 | |  |
| | | `4153d1c` | 305; 307; 312 | 5; 4.97; 5 | | |  |
| | | `474762e` | 303; 303; 303 | 4.98; 4.95; 4.95 | | |  |
| `cheap-beside-scans` | 8, 3, 6, 300 | `53c5b31` | 291/340, U/U; 288/325, U/U; 288/330, U/U | 12.6; 13; 13 | 12.1; 12.3; 12.4 | 11,700; 11,967; 11,958 | 31.4; 30.8; 30.8 |
| | | `4153d1c` | 343, U; 320, U; 329, U | 11.8; 12.7; 12.3 | | 10,775; 11,408; 11,500 | 31.6; 31.1; 30.3 |
| | | `474762e` | 346, U; 342, U; 327, U | 14.2; 15.3; 16.1 | | 12,150; 12,750; 13,400 | 27.6; 27.7; 26 |
| `clustered` | 6, 3, 5, 12 | `53c5b31` | 296/314; 295/311; 295/310 | 21.2; 21.7; 21.2 | 30.9; 27.8; 27.6 | |  |
| | | `4153d1c` | 608; 609; 611 | 20.7; 21.1; 20.7 | | |  |
| | | `474762e` | 311; 308; 308 | 21.2; 21.9; 21.3 | | |  |
| `export` | 4, 2, 4, - | `53c5b31` | 2.94/114; 2.92/124; 2.59/80 | 2.89; 2.97; 2.47 | 5.72; 6.16; 5.28 | 203,500; 194,000; 242,500 |  |
| | | `4153d1c` | 541; 542; 255 | 2.09; 2.32; 2.25 | | 40,500; 41,000; 105,000 |  |
| | | `474762e` | 241; 240; 233 | 2; 1.99; 2.01 | | 195,000; 195,500; 187,500 |  |
| `faults` | 6, 2, 20, 100 | `53c5b31` | U, U, U, U; U, U, U, U; U, U, U, U | 16.9; 16.8; 17.3 | 7.55; 7.45; 7.21 | | 4.46; 4.13; 3.7 |
| | | `4153d1c` | U, U, U, U; U, U, U, U; U, U, U, U | 19.4; 17.3; 20.4 | | | 5.06; 4.57; 4.67 |
| | | `474762e` | U, U, U, U; U, U, U, U; U, U, U, U | 13.7; 14; 14.9 | | | 5.37; 4.91; 5.9 |
| `few-sources` | 4, 3, 4, 200 | `53c5b31` | 212/295; 290/296; 245/298 | 1.81; 3.04; 2.36 | 1.16; 1.35; 1.38 | |  |
| | | `4153d1c` | 470; 508; 447 | 1.81; 3.05; 2.36 | | |  |
| | | `474762e` | 294; 296; 298 | 1.81; 3.04; 2.36 | | |  |
| `first-page` | 6, 3, 5, 500 | `53c5b31` | 298/324; 298/317; 298/313 | 59.9; 59.9; 59.9 | 13.7; 14.9; 12.8 | |  |
| | | `4153d1c` | 317; 494; 485 | 60; 60; 59.8 | | |  |
| | | `474762e` | 321; 316; 312 | 59.9; 60; 59.9 | | |  |
| `first-page-sparse` | 4, 3, 5, 400 | `53c5b31` | 596/610; 596/605; 598/615 | 65.2; 65.2; 65.1 | 15.5; 14.5; 17 | |  |
| | | `4153d1c` | 612; 609; 821 | 65.4; 65.1; 65.2 | | |  |
| | | `474762e` | 604; 600; 602 | 62.8; 63; 62.7 | | |  |
| `fixed-pages` | 6, 3, 4, 150 | `53c5b31` | 280/305; 279/304; 279/304 | 5; 5; 5 | 3.46; 3.37; 3.46 | |  |
| | | `4153d1c` | 306; 357; 418 | 4.99; 5; 4.96 | | |  |
| | | `474762e` | 303; 303; 303 | 4.96; 4.97; 5 | | |  |
| `giant-and-empty` | 6, 3, 4, 200 | `53c5b31` | 291/300; 291/300; 291/299 | 5.66; 5.8; 5.46 | 2.1; 2.13; 2.12 | |  |
| | | `4153d1c` | 547; 521; 508 | 5.84; 5.89; 5.62 | | |  |
| | | `474762e` | 863; 862; 860 | 4.85; 4.9; 4.73 | | |  |
| `half-kept` | 6, 3, 4, 150 | `53c5b31` | 280/305; 280/304; 280/304 | 7.85; 7.88; 7.84 | 3.46; 3.05; 3.08 | |  |
| | | `4153d1c` | 306; 359; 304 | 7.73; 7.77; 7.74 | | |  |
| | | `474762e` | 303; 303; 303 | 8.18; 8.22; 8.2 | | |  |
| `hot-query` | 4, 3, 4, 300 | `53c5b31` | 291/295; 291/297; 272/276 | 3; 3; 3 | 1.16; 1.24; 1.16 | |  |
| | | `4153d1c` | 647; 302; 287 | 3.04; 3; 3 | | |  |
| | | `474762e` | 292; 295; 275 | 2.99; 2.99; 3 | | |  |
| `kill-third` | 6, 3, 12, 150 | `53c5b31` | 280/306; 279/305; 280/306 | 5.03; 5.04; 5.04 | 2.46; 2.26; 2.37 | |  |
| | | `4153d1c` | 598; 503; 528 | 5.07; 5.07; 5.09 | | |  |
| | | `474762e` | 305; 305; 305 | 5.04; 5.04; 5.04 | | |  |
| `latency-step` | 2, -, 20, - | `53c5b31` | 132/134, 132/133; 132/134, 132/156; 132/134, 132/134 | 1.08; 1.08; 1.08 | 0.804; 0.764; 0.704 | |  |
| | | `4153d1c` | 5049, 179; 5028, 200; 5021, 145 | 1.03; 1.03; 1.03 | | |  |
| | | `474762e` | 134, 133; 134, 140; 134, 133 | 1.88; 1.88; 1.88 | | |  |
| `latency-step-scan` | 2, -, 20, - | `53c5b31` | 434/1674, 131/215; 439/1725, 132/167; 437/1620, 131/136 | 23.5; 23.4; 23.3 | 4.55; 4.52; 4.46 | 66.5; 66.8; 66.8 |  |
| | | `4153d1c` | 5310, 219; 5221, 250; 6578, 279 | 20.8; 20.9; 19.8 | | 63.8; 63.2; 61.2 |  |
| | | `474762e` | 2740, 133; 2764, 133; 2765, 133 | 1.6; 1.58; 1.6 | | 43.9; 43.9; 43.9 |  |
| `live` | 4, 3, 23, 60 | `53c5b31` | U, 2274, U, U, 14720, 3748, U; U, 2507, U, U, 12530, 2964, U; U, 3475, 5107, U, 2339, 2804, U | 9.2; 10.9; 11.3 | 4.54; 5.18; 5.16 | | 5.1; 7.57; 5.1 |
| | | `4153d1c` | U, 3625, 3822, U, 4573, 2870, U; U, 3405, U, U, 5356, 5087, U; U, 2870, 4072, U, 3153, 3786, U | 10.5; 12.2; 12.3 | | | 4.18; 5.6; 3.88 |
| | | `474762e` | none; none; none | none; none; none | | |  |
| `loops` | 4, 2, 20, 100 | `53c5b31` | 839, 419, 455, 480; 710, 418, 454, 420; 1659, 419, 455, 604 | 6.08; 6.12; 6.29 | 2.1; 1.81; 1.96 | | 0; 0.0129; 0 |
| | | `4153d1c` | 848, 559, 606, 560; 835, 557, 604, 557; 1212, 558, 605, 600 | 6.18; 6.23; 6.44 | | | 0.204; 0.0539; 0.16 |
| | | `474762e` | U, U, 559, U; U, U, 557, U; U, U, 558, U | 6.83; 6.86; 6.76 | | | 5.45; 4.31; 3.85 |
| `loss` | 4, 4, 8, 1500 | `53c5b31` | 287/603; 287/595; 287/610 | 5.27; 5.28; 5.29 | 2.28; 2.07; 2.3 | |  |
| | | `4153d1c` | 624; 624; 633 | 6.59; 6.52; 6.6 | | |  |
| | | `474762e` | 594; 607; 611 | 5.25; 5.25; 5.27 | | |  |
| `loss-early-hedging` | 4, 4, 8, 1500 | `53c5b31` | 279/348; 279/393; 280/334 | 8.57; 8.57; 8.56 | 3.29; 2.79; 2.95 | |  |
| | | `4153d1c` | 378; 410; 431 | 10.6; 10.4; 10.5 | | |  |
| | | `474762e` | 438; 343; 428 | 8.58; 8.58; 8.58 | | |  |
| `mixed` | 4, 4, 20, 1000 | `53c5b31` | 292/525, 312/442; 293/457, 313/441; 292/523, 313/441 | 8.2; 8.26; 8.17 | 5.35; 5.05; 4.62 | |  |
| | | `4153d1c` | 554, 447; 575, 442; 580, 442 | 8.71; 8.76; 8.66 | | |  |
| | | `474762e` | 453, 460; 449, 457; 525, 457 | 7.32; 7.32; 7.28 | | |  |
| `newest` | 6, 4, 6, 600 | `53c5b31` | 303/310; 303/307; 303/308 | 43; 42.9; 42.9 | 12; 10.6; 11.3 | |  |
| | | `4153d1c` | 323; 393; 309 | 42.3; 42.3; 42.4 | | |  |
| | | `474762e` | 308; 310; 309 | 76.2; 76.1; 76.1 | | |  |
| `newest-burst` | 6, 3, 5, 40 | `53c5b31` | 304/317; 303/309; 303/311 | 43.5; 43.7; 43.5 | 12.8; 11.9; 12.1 | |  |
| | | `4153d1c` | 576; 560; 562 | 43.1; 43.2; 43.1 | | |  |
| | | `474762e` | 558; 556; 557 | 76.7; 76.7; 76.7 | | |  |
| `overload-first-pages` | 12, 3, 5, 2000 | `53c5b31` | U/U; U/U; U/U | 60.6; 59.5; 59.7 | 10.8; 10.3; 11.6 | 20,560; 20,520; 18,470 | 70.8; 71.1; 73.1 |
| | | `4153d1c` | U; U; U | 55.6; 62.7; 56.5 | | 16,860; 16,840; 18,510 | 72.5; 74.7; 71.8 |
| | | `474762e` | U; U; U | 61; 62.9; 61.9 | | 25,250; 21,170; 21,870 | 60.8; 64.6; 62.9 |
| `overload-scans` | 12, 3, 5, 500 | `53c5b31` | U/U; U/U; U/U | 35.7; 35.7; 35.7 | 43.1; 44.3; 44.9 | 4,800; 4,770; 4,820 | 73.9; 73.8; 73.8 |
| | | `4153d1c` | U; U; U | 35.1; 35; 35.1 | | 4,780; 4,820; 4,590 | 73.5; 73; 74.1 |
| | | `474762e` | U; U; U | 37.6; 37.5; 37.5 | | 5,710; 5,710; 5,730 | 69.5; 69.5; 69.6 |
| `page-size-10` | 4, 3, 4, 300 | `53c5b31` | 179/298; 178/297; 178/296 | 1; 1; 1 | 0.775; 0.745; 0.795 | |  |
| | | `4153d1c` | 477; 468; 472 | 1.86; 1.8; 1.83 | | |  |
| | | `474762e` | 296; 295; 295 | 0.999; 1; 1 | | |  |
| `page-size-1000` | 4, 3, 4, 16 | `53c5b31` | 307/315; 306/314; 306/314 | 60; 60; 60 | 17.2; 18.1; 17.8 | |  |
| | | `4153d1c` | 317; 317; 317 | 60; 59.8; 59.9 | | |  |
| | | `474762e` | 312; 312; 309 | 60; 60; 60 | | |  |
| `pushed` | 8, 3, 5, - | `53c5b31` | 278/303; 277/303; 278/303 | 5; 5; 5.01 | 1.66; 1.48; 1.43 | |  |
| | | `4153d1c` | 458; 396; 432 | 5.05; 5.03; 5.04 | 2.06; 1.82; 1.91 | |  |
| | | `474762e` | 302; 303; 303 | 5; 5; 5 | 1.15; 1.31; 1.36 | |  |
| `pushed-offsets` | 6, 3, 4, 200 | `53c5b31` | 279/303; 279/304; 279/303 | 5; 5; 5 | 1.8; 2.01; 2.12 | |  |
| | | `4153d1c` | 402; 425; 393 | 5.02; 5.03; 5.03 | | |  |
| | | `474762e` | 302; 302; 302 | 5; 5; 5 | | |  |
| `pushed-peak` | 32, 5, 8, - | `53c5b31` | 320/U; 314/1684; 321/1632 | 5.03; 4.99; 5.01 | 1.34; 1.31; 1.24 | 548,112; 593,250; 630,994 | 1.29; 0.552; 0.656 |
| | | `4153d1c` | U; 848; 1300 | 5.05; 5; 4.98 | 1.38; 1.21; 1.23 | 517,531; 638,862; 639,862 | 1.52; 0; 0 |
| | | `474762e` | 563; 492; 510 | 5.01; 5.01; 5.01 | 0.894; 0.86; 0.878 | 749,062; 782,588; 781,894 |  |
| `pushed-think` | 8, 4, 5, - | `53c5b31` | 277/303, 276/303, 277/303; 277/303, 277/303, 279/303; 277/303, 276/303, 277/303 | 5; 4.99; 4.99 | 1.7; 1.8; 1.59 | |  |
| | | `4153d1c` | 303, 303, 303; 324, 304, 303; 304, 304, 303 | 5.67; 5.68; 5.65 | | |  |
| | | `474762e` | 302, 302, 302; 303, 302, 302; 303, 303, 302 | 5; 5; 4.99 | | |  |
| `quota-declared` | 1, -, 30, - | `53c5b31` | 1916/2377; 1917/2373; 1918/2379 | 19.8; 19.9; 19.8 | 10.7; 10; 10.7 | |  |
| | | `4153d1c` | U; U; U | U; U; U | | | 100; 100; 100 |
| | | `474762e` | 2476; 2479; 2482 | 19.8; 19.9; 19.9 | | |  |
| `quota-undeclared` | 1, -, 30, - | `53c5b31` | 1610/2555; 1575/2609; 1572/2609 | 16.9; 16.8; 16.9 | 11.1; 11.7; 11.1 | |  |
| | | `4153d1c` | U; U; U | U; U; U | | | 100; 100; 100 |
| | | `474762e` | 2615; 2414; 2618 | 12; 12; 12 | | |  |
| `scan-1-source` | 4, 3, 5, - | `53c5b31` | 642/1052; 638/1035; 643/1073 | 411; 397; 399 | 85.7; 77.1; 83.2 | |  |
| | | `4153d1c` | 1671; 887; 1863 | 439; 463; 415 | | |  |
| | | `474762e` | 4634; 4432; 4634 | 25.8; 20.8; 20.8 | | |  |
| `scan-100-offsets` | 8, 3, 8, 6 | `53c5b31` | 315/597; 316/325; 314/324 | 384; 385; 379 | 139; 135; 131 | |  |
| | | `4153d1c` | 345; 351; 337 | 378; 378; 373 | | |  |
| | | `474762e` | 418; 375; 494 | 382; 383; 377 | | |  |
| `scan-100-opaque` | 8, 3, 8, 4 | `53c5b31` | 321/623; 320/548; 319/571 | 557; 563; 563 | 187; 180; 176 | |  |
| | | `4153d1c` | 636; 332; 339 | 567; 573; 573 | | |  |
| | | `474762e` | 1722; 1767; 1767 | 363; 363; 386 | | |  |
| `scan-100-unordered` | 6, 3, 6, 8 | `53c5b31` | 1459/1819; 1461/1814; 1480/1823 | 635; 652; 633 | 293; 313; 309 | |  |
| | | `4153d1c` | 1817; 1819; 1824 | 596; 621; 621 | | |  |
| | | `474762e` | 1767; 1767; 1768 | 346; 363; 340 | | |  |
| `scan-1000` | 8, 3, 5, 16 | `53c5b31` | 306/331; 305/319; 307/323 | 37.6; 37.9; 37.7 | 54; 51.7; 53.6 | |  |
| | | `4153d1c` | 329; 342; 323 | 36.5; 36.8; 36.6 | 67; 73.7; 68.8 | |  |
| | | `474762e` | 314; 313; 316 | 39.2; 39.4; 39.1 | 31.6; 31.6; 32.2 | |  |
| `scan-3-sources` | 6, 3, 5, - | `53c5b31` | 245/626; 238/654; 422/638 | 445; 450; 447 | 93; 89.3; 96.4 | |  |
| | | `4153d1c` | 882; 725; 772 | 709; 705; 720 | | |  |
| | | `474762e` | 4027; 3825; 3828 | 76.5; 62.6; 61.4 | | |  |
| `scan-bursts` | 2, -, 15, - | `53c5b31` | 1261/2258; 1268/2260; 1262/2261 | 412; 446; 412 | 62.5; 75.5; 70 | 38.1; 34.9; 38.1 |  |
| | | `4153d1c` | 2659; 2678; 2683 | 2,032; 2,032; 2,032 | | 21; 21; 21 |  |
| | | `474762e` | 2425; 2426; 2427 | 19.5; 19.2; 19.4 | | 2.07; 2.07; 2.07 |  |
| `scan-newest` | 8, 3, 8, 4 | `53c5b31` | 324/418; 322/424; 324/552 | 600; 585; 604 | 203; 189; 202 | |  |
| | | `4153d1c` | 345; 338; 340 | 607; 590; 611 | | |  |
| | | `474762e` | 2678; 2679; 2265 | 533; 522; 498 | | |  |
| `scan-newest-clustered` | 4, 3, 20, 4 | `53c5b31` | 304/705; 304/731; 305/687 | 99.8; 74.6; 104 | 39.1; 31; 39.8 | |  |
| | | `4153d1c` | 689; 791; 675 | 114; 81.6; 127 | | |  |
| | | `474762e` | 2006; 884; 2004 | 179; 168; 165 | | |  |
| `scan-short-replies` | 1, -, 15, - | `53c5b31` | 420/1630; 422/1629; 422/1629 | 119; 119; 119 | 14.1; 14.8; 15.2 | 96.7; 96.7; 96.7 |  |
| | | `4153d1c` | 2037; 2013; 1997 | 534; 541; 543 | | 50; 50; 50 |  |
| | | `474762e` | 4338; 4332; 4334 | 37.5; 37.8; 37.8 | | 8.07; 8.07; 8.07 |  |
| `short-pages` | 6, 3, 4, 200 | `53c5b31` | 302/872; 302/882; 302/883 | 6.05; 6.11; 6.09 | 2.9; 2.72; 2.97 | |  |
| | | `4153d1c` | 895; 895; 1002 | 7.09; 7.15; 7.04 | | |  |
| | | `474762e` | 904; 1070; 905 | 6.19; 6.24; 6.17 | | |  |
| `slow-link` | 1, -, 30, - | `53c5b31` | 5374/5893; 5374/5893; 5374/5893 | 28.2; 28.2; 28.2 | 53.3; 51.7; 58.3 | |  |
| | | `4153d1c` | U; U; U | U; U; U | | | 100; 100; 100 |
| | | `474762e` | 8059; 8056; 8059 | 25; 25.2; 25 | | |  |
| `slow-link-large-rows` | 1, -, 30, - | `53c5b31` | 320/1146; 321/1149; 312/951 | 1.24; 1.25; 1.21 | 13; 11.9; 11.5 | 2,848; 2,848; 2,882 |  |
| | | `4153d1c` | U; U; U | 68.5; 60.9; 60.9 | | 285; 321; 321 | 42.9; 40; 40 |
| | | `474762e` | 874; 875; 881 | 1.18; 1.18; 1.2 | | 2,312; 2,312; 2,312 |  |
| `slow-link-readers` | 1, -, 30, - | `53c5b31` | 112/935, 2951/6654; 112/1218, 2774/7064; 113/1513, 3166/4784 | 1.34; 1.37; 1.36 | 2.65; 2.83; 2.86 | 1,398; 1,725; 1,398 |  |
| | | `4153d1c` | U, U; U, U; U, U | 187; 148; 162 | | 202; 268; 203 | 95.8; 94.5; 95.7 |
| | | `474762e` | 425, 852; 474, 921; 504, 928 | 1.54; 1.52; 1.52 | | 4,913; 5,045; 5,047 |  |
| `slow-link-scan-readers` | 1, -, 30, - | `53c5b31` | 23700/23900, 759/2244; 23390/23410, 591/2771; 23340/23590, 601/2423 | 2.21; 2.11; 2.21 | 8.79; 8.11; 9.12 | 55; 61.7; 56.7 |  |
| | | `4153d1c` | U, U; U, U; U, U | 148; 123; 153 | | 1.67; 3.33; 3.33 | 97.8; 97.9; 98.5 |
| | | `474762e` | 24740, 1236; 24740, 1668; 24770, 949 | 1.91; 1.77; 1.77 | | 58.3; 65; 66.7 |  |
| `three-exports` | 8, 3, 5, - | `53c5b31` | 2.93/132; 3.36/112; 3.01/143 | 4.75; 4.77; 4.76 | 6.04; 6.04; 5.89 | 284,800; 306,400; 289,200 |  |
| | | `4153d1c` | 1928; 616; 851 | 18; 20; 20.9 | | 30,400; 30,800; 26,400 |  |
| | | `474762e` | 240; 2667; 240 | 2.12; 2.7; 2.1 | | 195,200; 73,200; 192,000 |  |
| `uneven` | 8, 3, 5, - | `53c5b31` | 287/536, 309/649, 309/901; 279/759, 276/707, 275/1199; 232/343, 231/333, 231/316 | 18.1; 13.8; 3.99 | 7.49; 4.73; 2.3 | |  |
| | | `4153d1c` | 1069, 1920, 1854; 760, 710, 1199; 350, 504, 312 | 19.7; 16.1; 4.3 | | |  |
| | | `474762e` | 793, 1289, 939; 898, 818, 898; 646, 501, 550 | 21.5; 15.2; 3.6 | | |  |
