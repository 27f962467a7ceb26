# This version beside the releases

## Question

On each workload, take the release with the lower p99. This version should be no more than 10% worse than it in p99 or in source
requests, unless a guarantee requires the cost. 26 of the 50 workloads were run.

## Method

One virtual machine with 32 AMD EPYC cores ran nothing else. `4153d1c` and `b0d54ec` alternated, with the seeds 701, 702 and 703,
which were not tuned on. The sources, the workloads and the load generator were always those of `b0d54ec`:

```sh
fedsearch workload run --seed 701 --warm-up 3s --duration 5s --binary BUILD workloads/pushed.yaml
```

Four sequences ran at the same time, so tails include contention for the CPU, and a workload's neighbours differ between builds:

1. `scan-100-opaque`, `scan-newest`, `scan-1000`, `clustered`, `scan-100-offsets`, `scan-100-unordered`
2. `pushed`, `uneven`, `scan-1-source`, `scan-3-sources`, `few-sources`, `short-pages`, `fixed-pages`
3. `bookmarks`, `half-kept`, `newest-burst`, `giant-and-empty`, `page-size-10`, `hot-query`
4. `quota-declared` and `slow-link-large-rows`, for 30 s each without a warm-up

Then `pushed-think`, `first-page`, `three-exports`, `newest` with `--walks 1000`, and `pushed-peak` each ran alone.

The host withheld 1,104 s of CPU time from the first run of `4153d1c`, and 111 and 14 s from the others. From `b0d54ec` it withheld 139, 73
and 14 s. The release's first run is therefore too slow, and its median is often the worse of its two other runs. A scan workload serves
only 10 to 400 pages in a run, so its p99 is one of its few slowest pages. No run had a wrong page.

`474762e` ran afterwards on a second machine of the same kind, with the same seeds and `--set engines.peers=false`. **It did not alternate with
`b0d54ec`,** and small differences from it are therefore uncertain. Its workloads were divided into five sequences, with `newest` alone after them. It did
not run `pushed-think`, `first-page`, `three-exports` or `pushed-peak`. The host withheld 24, 31 and 37 s from it.

## Medians of three runs

Latencies are in ms. U means that the percentile falls on an unserved page. Requests are source requests a page, over all groups of a workload.

| Workload | Release | p99: release; now | Change | Requests: release; now | Change |
| --- | --- | --- | --- | --- | --- |
| `bookmarks`, interleave | `4153d1c` | 482; 326 | -32% | 223.7; 34.3 | -85% |
| `bookmarks`, newest | `4153d1c` | 545; 316 | -42% | 223.7; 34.3 | -85% |
| `clustered` | `474762e` | 311; 611 | **+96%** | 20.4; 20.1 | -1% |
| `few-sources` | `474762e` | 303; 305 | +1% | 2.7; 2.7 | 0% |
| `first-page` | `4153d1c` | 316; 317 | 0% | 59.9; 59.9 | 0% |
| `fixed-pages` | `474762e` | 303; 342 | **+13%** | 5; 5 | 0% |
| `giant-and-empty` | `4153d1c` | 505; 319 | -37% | 5.5; 5.3 | -4% |
| `half-kept` | `474762e` | 372; 357 | -4% | 8.2; 7.9 | -4% |
| `hot-query` | `474762e` | 332; 364 | +10% | 3; 3 | 0% |
| `newest` | `474762e` | 307; 306 | 0% | 76.2; 42.9 | -44% |
| `newest-burst` | `4153d1c` | 531; 439 | -17% | 43.5; 44.6 | +3% |
| `page-size-10` | `474762e` | 302; 419 | **+39%** | 1; 1.8 | **+80%** |
| `pushed` | `474762e` | 304; 381 | **+25%** | 5; 5 | 0% |
| `pushed-peak` | `4153d1c` | 1,950; U | **unserved** | 5.1; 5 | -2% |
| `pushed-think`, page 10 | `4153d1c` | 376; 303 | -19% | 5.7; 5.5 | -4% |
| `pushed-think`, page 2,000 | `4153d1c` | 412; 303 | -26% | 5.7; 5.5 | -4% |
| `pushed-think`, page 100,000 | `4153d1c` | 344; 303 | -12% | 5.7; 5.5 | -4% |
| `quota-declared` | `474762e` | 2,481; 2,387 | -4% | 19.4; 19.7 | +2% |
| `scan-1-source` | `4153d1c` | 1,144; 1,140 | 0% | 469.1; 410.6 | -12% |
| `scan-100-offsets` | `4153d1c` | 786; 899 | **+14%** | 372.4; 373.4 | 0% |
| `scan-100-opaque` | `4153d1c` | 740; 673 | -9% | 565.4; 555.7 | -2% |
| `scan-100-unordered` | `474762e` | 1,877; 2,173 | **+16%** | 352.3; 696.2 | **+98%** |
| `scan-1000` | `474762e` | 460; 374 | -19% | 39.3; 37.6 | -4% |
| `scan-3-sources` | `4153d1c` | 927; 630 | -32% | 700.7; 445.7 | -36% |
| `scan-newest` | `4153d1c` | 579; 683 | **+18%** | 588.4; 589.2 | 0% |
| `short-pages` | `474762e` | 905; 896 | -1% | 6.2; 6.2 | 0% |
| `slow-link-large-rows` | `474762e` | 980; 1,161 | **+18%** | 1.2; 1.3 | +8% |
| `three-exports` | `4153d1c` | 841; 140 | -83% | 16.9; 4.8 | -72% |
| `uneven`, interleave | `4153d1c` | 685; 588 | -14% | 14.6; 12.6 | -14% |
| `uneven`, newest | `4153d1c` | 1,310; 879 | -33% | 14.6; 12.6 | -14% |
| `uneven`, oldest | `4153d1c` | 818; 788 | -4% | 14.6; 12.6 | -14% |

## More than 10% worse

| Workload | Verdict |
| --- | --- |
| `scan-100-unordered`, requests | They pay for the guarantee that an insertion or a deletion loses no row. An opaque cursor may hide an offset, so a second request verifies each reply ([positions.md](positions.md)). `4153d1c` sends 644 too. |
| `scan-100-unordered`, p99 | A miss. `4153d1c` has that guarantee at a p99 of 1,990 ms, and its median page is a round trip shorter. |
| `pushed-peak` | A miss, new in this version. About 2% of the pages were unserved in each run, where `4153d1c` served all. The rate of served pages is no lower. In a further run on a shared machine, all 1,087 unserved pages were refused as `overloaded`. |
| `scan-100-offsets` and `scan-newest`, p99 | Misses, new in this version. They send the same requests as before. |
| `clustered`, p99 | A miss that `4153d1c` has too: two round trips in every run, where `474762e` takes one. |
| `page-size-10`, p99 and requests | A miss that `4153d1c` has too. No entry of the journal attributes the further requests to a guarantee. |
| `pushed` and `fixed-pages`, p99 | Misses. `4153d1c` has 442 and 330 ms. The requests are the same in all three builds, so verification is not the cause. |
| `slow-link-large-rows`, p99 | A miss by the rule. That figure is the time between two checkpoints of an export, which delivers 24% more rows a second than in `474762e`. |

The causes of these misses were not isolated. `hot-query` is 9.6% worse, and so within the limit.

## Every run

Semicolons separate the three seeds, and commas the groups, in the order of the table above. Requests and CPU time are for one page.

| Workload | Build | p50/p99, ms | Requests | CPU, ms | Rows/s | Unserved |
| --- | --- | --- | --- | --- | --- | --- |
| `bookmarks` | `b0d54ec` | 305/323, 299/318; 306/326, 302/315; 304/326, 302/316 | 34.3; 34.1; 34.4 | 12.7; 13.3; 12.6 | 3920; 3890; 3920 | 0; 0; 0 |
| | `4153d1c` | 346/563, 391/789; 323/399, 357/447; 322/482, 349/545 | 221.1; 223.7; 224.9 | 82.5; 78.4; 78.8 | 3060; 3480; 3470 | 0; 0; 0 |
| | `474762e` | 1370/1789, 2150/2199; 1457/1770, 2109/2174; 1456/1835, 2109/2168 | 409; 412.7; 422.7 | 139.1; 127.9; 137.4 | 790; 780; 760 | 0; 0; 0 |
| `clustered` | `b0d54ec` | 297/609; 295/611; 296/611 | 20.1; 19.8; 20.1 | 31.3; 28.6; 30.1 | 3940; 3890; 3940 | 0; 0; 0 |
| | `4153d1c` | 517/861; 297/612; 296/606 | 24.1; 19.7; 19.8 | 70.5; 36.8; 37.2 | 2170; 3920; 3930 | 0; 0; 0 |
| | `474762e` | 296/311; 294/309; 295/311 | 20.4; 20.2; 20.5 | 21.5; 20; 21 | 4050; 4090; 4080 | 0; 0; 0 |
| `few-sources` | `b0d54ec` | 287/310; 238/302; 276/305 | 3.3; 2.7; 2.4 | 1.6; 1.5; 1.4 | 95210; 107270; 99530 | 0; 0; 0 |
| | `4153d1c` | 310/517; 240/381; 277/323 | 3.4; 2.7; 2.4 | 1.9; 1.4; 1.4 | 79850; 105470; 98920 | 0; 0; 0 |
| | `474762e` | 277/303; 235/296; 273/303 | 3.3; 2.7; 2.3 | 1.3; 1; 1 | 96640; 108100; 100150 | 0; 0; 0 |
| `first-page` | `b0d54ec` | 298/322; 297/317; 298/314 | 59.9; 59.9; 59.8 | 16.5; 15; 16.2 | 7700; 7660; 7540 | 0; 0; 0 |
| | `4153d1c` | 297/316; 297/322; 297/314 | 60; 59.9; 59.8 | 14.2; 13.6; 12.7 | 7670; 7670; 7500 | 0; 0; 0 |
| `fixed-pages` | `b0d54ec` | 281/347; 280/342; 280/322 | 5; 5; 5 | 3.7; 3.5; 3.5 | 89960; 90640; 91030 | 0; 0; 0 |
| | `4153d1c` | 281/389; 281/324; 281/330 | 5; 5; 5 | 4.3; 4.4; 4.1 | 89510; 90660; 91060 | 0; 0; 0 |
| | `474762e` | 278/304; 278/303; 278/303 | 5; 5; 5 | 2.3; 2.1; 2.2 | 90700; 90640; 90480 | 0; 0; 0 |
| `giant-and-empty` | `b0d54ec` | 292/342; 291/319; 291/316 | 5.3; 5.3; 5.2 | 2.4; 2.2; 2.3 | 85840; 86430; 86380 | 0; 0; 0 |
| | `4153d1c` | 720/2166; 291/430; 291/505 | 6.2; 5.5; 5.4 | 4.9; 2; 1.9 | 28090; 85770; 84580 | 0; 0; 0 |
| | `474762e` | 291/863; 291/860; 291/863 | 4.4; 4.5; 4.4 | 1.6; 1.4; 1.6 | 75500; 75670; 75430 | 0; 0; 0 |
| `half-kept` | `b0d54ec` | 290/357; 289/409; 285/328 | 7.9; 7.9; 7.9 | 3; 3.1; 3.1 | 86430; 86060; 87540 | 0; 0; 0 |
| | `4153d1c` | 332/986; 290/515; 289/490 | 7.8; 7.8; 7.8 | 3.4; 2.9; 2.9 | 66050; 84510; 84880 | 0; 0; 0 |
| | `474762e` | 287/338; 291/372; 291/380 | 8.2; 8.2; 8.2 | 2.2; 2.5; 2.4 | 87810; 85570; 86310 | 0; 0; 0 |
| `hot-query` | `b0d54ec` | 287/367; 230/337; 294/364 | 3; 3; 3 | 1.2; 1.1; 1.3 | 170730; 211610; 166090 | 0; 0; 0 |
| | `4153d1c` | 292/538; 225/403; 295/530 | 3.1; 3; 3.1 | 1.1; 1; 1.1 | 155870; 207120; 157650 | 0; 0; 0 |
| | `474762e` | 277/467; 202/240; 291/332 | 3; 3; 3 | 0.9; 0.8; 1 | 171160; 244060; 170960 | 0; 0; 0 |
| `newest` | `b0d54ec` | 303/307; 303/306; 303/306 | 42.9; 42.9; 42.9 | 12.7; 12.1; 12.2 | 7840; 7410; 7740 | 0; 0; 0 |
| | `4153d1c` | 303/515; 303/540; 303/492 | 42.4; 42.5; 42.5 | 11.8; 13.1; 11 | 7720; 7360; 7650 | 0; 0; 0 |
| | `474762e` | 303/307; 303/306; 303/307 | 76.2; 76.2; 76.1 | 13.8; 12.5; 12.5 | 7860; 7400; 7760 | 0; 0; 0 |
| `newest-burst` | `b0d54ec` | 320/518; 306/432; 306/439 | 44.7; 44.6; 44.6 | 10.8; 10.8; 11 | 29520; 31850; 31780 | 0; 0; 0 |
| | `4153d1c` | 1434/2769; 311/500; 305/531 | 41.3; 43.5; 43.5 | 22.2; 9.3; 9.6 | 6770; 30060; 30630 | 0; 0; 0 |
| | `474762e` | 342/753; 343/647; 364/706 | 76.9; 77.3; 77 | 9.9; 10; 10.3 | 26310; 26760; 25160 | 0; 0; 0 |
| `page-size-10` | `b0d54ec` | 203/410; 203/442; 200/419 | 1.8; 1.8; 1.8 | 1; 0.9; 0.9 | 47916; 47384; 48108 | 0; 0; 0 |
| | `4153d1c` | 235/877; 210/568; 207/563 | 1.8; 1.8; 1.8 | 1.1; 0.9; 0.9 | 34996; 44572; 44966 | 0; 0; 0 |
| | `474762e` | 197/302; 197/302; 197/302 | 1; 1; 1 | 0.8; 0.7; 0.7 | 50060; 50084; 49988 | 0; 0; 0 |
| `pushed` | `b0d54ec` | 280/381; 281/324; 280/455 | 5.1; 5; 5 | 2.1; 2.1; 2.2 | 54240; 54340; 54240 | 0; 0; 0 |
| | `4153d1c` | 287/448; 284/428; 284/442 | 5; 5; 5.1 | 2.1; 2; 2 | 52930; 52900; 53280 | 0; 0; 0 |
| | `474762e` | 279/304; 279/304; 280/305 | 5; 5; 5 | 1.8; 1.8; 1.8 | 54880; 55110; 54760 | 0; 0; 0 |
| `pushed-peak` | `b0d54ec` | 323/U; 313/U; 324/U | 5; 5; 5 | 1.5; 1.5; 1.4 | 493380; 503230; 544070 | 1131; 1243; 892 |
| | `4153d1c` | 341/2172; 393/1950; 332/1730 | 5; 5.1; 5.1 | 1.4; 1.6; 1.4 | 484080; 407180; 543440 | 0; 0; 0 |
| `pushed-think` | `b0d54ec` | 277/303, 277/303, 277/303; 277/303, 279/303, 279/302; 277/303, 279/303, 278/303 | 5.5; 5.5; 5.5 | 2.1; 1.8; 2 | 39120; 38360; 39000 | 0; 0; 0 |
| | `4153d1c` | 279/376, 278/499, 280/344; 279/397, 280/412, 280/414; 277/304, 279/303, 279/303 | 5.7; 5.7; 5.7 | 3.1; 3.1; 2.7 | 39060; 38320; 38850 | 0; 0; 0 |
| `quota-declared` | `b0d54ec` | 1953/2392; 1947/2375; 1937/2387 | 19.5; 20.9; 19.7 | 20; 21.4; 19.3 | 2; 2; 2 | 0; 0; 0 |
| | `4153d1c` | U/U; U/U; U/U | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 5; 5; 6 |
| | `474762e` | 2047/2481; 2049/2446; 2052/2482 | 19.4; 19.5; 19.4 | 16; 14; 15.3 | 2; 2; 2 | 0; 0; 0 |
| `scan-1-source` | `b0d54ec` | 749/1147; 697/1140; 684/920 | 410.6; 396.9; 418.6 | 135.4; 128.9; 128.1 | 240; 270; 260 | 0; 0; 0 |
| | `4153d1c` | 1574/2239; 733/1144; 699/945 | 379.7; 469.1; 471.2 | 249.2; 172.9; 160 | 120; 210; 200 | 0; 0; 0 |
| | `474762e` | 4057/4450; 3457/4271; 4064/4474 | 25.5; 25.8; 20.2 | 15; 12.5; 16 | 3; 2; 4 | 0; 0; 0 |
| `scan-100-offsets` | `b0d54ec` | 452/1779; 403/899; 396/855 | 375.6; 373.1; 373.4 | 148.1; 134.8; 138 | 1950; 2810; 2900 | 0; 0; 0 |
| | `4153d1c` | 467/841; 390/786; 373/715 | 386.8; 372.4; 372.2 | 154.6; 144.6; 149 | 2310; 2830; 2970 | 0; 0; 0 |
| | `474762e` | 354/1024; 402/926; 393/1084 | 383.6; 370.8; 377.3 | 84.9; 84.5; 91 | 2670; 2760; 2360 | 0; 0; 0 |
| `scan-100-opaque` | `b0d54ec` | 355/673; 384/775; 337/551 | 556.2; 554.2; 555.7 | 200.4; 204.8; 202.8 | 2110; 1970; 2220 | 0; 0; 0 |
| | `4153d1c` | 471/758; 396/740; 381/644 | 573.8; 542.3; 565.4 | 209; 180.1; 186.2 | 1500; 1970; 1950 | 0; 0; 0 |
| | `474762e` | 1456/1812; 1400/1773; 1420/1818 | 347.3; 342.5; 353.6 | 119; 109; 118.6 | 600; 620; 590 | 0; 0; 0 |
| `scan-100-unordered` | `b0d54ec` | 1804/2173; 1794/2145; 1773/2183 | 728.6; 673.3; 696.2 | 308.3; 274.6; 308.3 | 1280; 1380; 1350 | 0; 0; 0 |
| | `4153d1c` | 1556/2088; 1524/1990; 1513/1915 | 632.4; 654.9; 644.2 | 278.4; 287.1; 293.5 | 1480; 1540; 1590 | 0; 0; 0 |
| | `474762e` | 1502/1843; 1504/2053; 1510/1877 | 350.6; 356.7; 352.3 | 87.5; 90.7; 90.3 | 1730; 1650; 1680 | 0; 0; 0 |
| `scan-1000` | `b0d54ec` | 327/449; 308/337; 309/374 | 38.1; 37.5; 37.6 | 65.4; 62.4; 63.8 | 3600; 3820; 3830 | 0; 0; 0 |
| | `4153d1c` | 686/1435; 343/524; 315/379 | 37.9; 36.4; 36.4 | 119.9; 87.2; 86.9 | 1500; 3350; 3690 | 0; 0; 0 |
| | `474762e` | 309/518; 307/407; 310/460 | 39.6; 39; 39.3 | 43.7; 39.8; 43.7 | 3660; 3790; 3660 | 0; 0; 0 |
| `scan-3-sources` | `b0d54ec` | 245/647; 419/630; 253/626 | 445.7; 449.7; 445.4 | 151.4; 141.1; 144.2 | 580; 560; 590 | 0; 0; 0 |
| | `4153d1c` | 639/1507; 433/784; 437/927 | 700.7; 698.4; 714.3 | 344.8; 214.4; 203.5 | 250; 480; 480 | 0; 0; 0 |
| | `474762e` | 3657/4040; 3628/3849; 3432/3835 | 44.6; 60.6; 62.4 | 22.9; 26; 28 | 14; 11; 9 | 0; 0; 0 |
| `scan-newest` | `b0d54ec` | 456/683; 469/889; 380/622 | 571.8; 589.2; 589.9 | 197.6; 209.3; 195.1 | 1700; 1540; 1930 | 0; 0; 0 |
| | `4153d1c` | 659/2302; 411/579; 380/536 | 585; 599.7; 588.4 | 238.9; 204.3; 193.3 | 970; 1830; 1990 | 0; 0; 0 |
| | `474762e` | 1708/2709; 1779/2697; 1738/2716 | 497.6; 525.1; 505.7 | 155.9; 173.9; 171.8 | 460; 440; 450 | 0; 0; 0 |
| `short-pages` | `b0d54ec` | 305/907; 304/896; 304/896 | 6.2; 6.2; 6.2 | 3.1; 3.1; 3.1 | 63780; 64530; 64170 | 0; 0; 0 |
| | `4153d1c` | 323/987; 329/916; 335/951 | 7.1; 7.1; 7.1 | 3.5; 3.3; 3.4 | 61310; 61420; 61290 | 0; 0; 0 |
| | `474762e` | 372/904; 372/1070; 370/905 | 6.2; 6.2; 6.2 | 2.1; 1.8; 1.9 | 60230; 59700; 60120 | 0; 0; 0 |
| `slow-link-large-rows` | `b0d54ec` | 343/1211; 338/974; 342/1161 | 1.3; 1.3; 1.3 | 22.2; 20.6; 21.4 | 2777; 2742; 2777 | 0; 0; 0 |
| | `4153d1c` | U/U; U/U; U/U | 180.7; 0; 274 | 513.3; 0; 515 | 108; 0; 72 | 5; 5; 6 |
| | `474762e` | 432/980; 431/875; 430/1117 | 1.2; 1.2; 1.2 | 22.9; 19.7; 22.1 | 2243; 2208; 2243 | 0; 0; 0 |
| `three-exports` | `b0d54ec` | 5/304; 6/116; 6/140 | 5.6; 4.8; 4.8 | 6.9; 6.1; 6.8 | 208000; 316000; 309200 | 0; 0; 0 |
| | `4153d1c` | 4/2057; 6/760; 31/841 | 16.8; 16.9; 22.8 | 11.5; 14.7; 14.1 | 29600; 34000; 25600 | 0; 0; 0 |
| `uneven` | `b0d54ec` | 287/902, 290/879, 204/788; 286/588, 264/939, 314/1321; 278/575, 303/510, 279/759 | 12.6; 10.3; 14.2 | 6.2; 4.5; 6 | 22223; 16200; 23165 | 0; 0; 0 |
| | `4153d1c` | 294/3541, 293/3983, 213/3745; 289/685, 312/698, 316/818; 281/560, 306/1310, 299/667 | 14.6; 13.5; 18.3 | 8; 5.9; 7.6 | 18112; 15324; 23598 | 0; 0; 0 |
| | `474762e` | 302/1042, 721/U, 355/U; 292/784, 267/1277, 242/1268; 285/772, U/U, U/U | 10.1; 11; 13.5 | 4.6; 3.9; 5.1 | 18174; 12858; 15808 | 319; 0; 542 |
