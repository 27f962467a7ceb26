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
