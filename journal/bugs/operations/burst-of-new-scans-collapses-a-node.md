# 5,000 new scans collapsed a node, and took it far beyond `memory_limit`

- **Found by:** an independent test of the limits.
- **How it showed:** Some runs of `workloads/overload-first-pages.yaml` served under one page a second with up to 15 busy cores, and reached 925 MiB at a limit of 512.
- **Cause:** A page knows the size of its lease only from its plan, so it planned first, outside every account. In a profile of a collapsed node, over 2,100 pages
  waited for the limiter's mutex with about 150 KiB each, and a quarter of them had already been refused. That memory made the collector run without pause. Each handover of
  the mutex then took longer, and more pages piled up. Each first page also took a compressor of 1.5 MiB from a `sync.Pool`, which the collections kept emptying.
- **Fix:** Pages that have a plan and no answer from the limiter share 4% of the memory, and the others wait before they build anything. A refused waiter needs the mutex no more. Four compressors are shared.
- **Test:** `TestBurstPlansOnlyAsManyPagesAsFitInMemory`, `TestRefusedWaiterReturnsWhileTheMutexIsHeld`.

These runs alternated the builds on 32 cores. The host withheld up to 7% of the CPU time in the first two rows, so their rates vary widely.

| Runs | Build | Within 512 MiB | Peak, MiB | Pages/s |
| --- | --- | --- | --- | --- |
| three at a time | 62fbb870 | 5 of 9 | 471 to 840 | 0.2 to 6.3 |
| three at a time | fixed | 18 of 18 | 476 to 487 | 2.9 to 15.1 |
| alone, in the same series | fixed | 3 of 3 | 477 to 480 | 18.3 to 20.1 |
| alone, on a quieter host | without the shared compressors | 3 of 3 | 470 to 477 | 8.4, 21.1 and 21.1, with 8.8 to 9.3 cores |
| alone, on a quieter host | fixed | 3 of 3 | 458 to 463 | 21.5 to 21.8, with 7.3 to 7.8 cores |
| alone, in a later series | 62fbb870 | 3 of 3 | 471 to 472 | 19.9 to 21.1 |
| alone, in that series | fixed, with half of the 4% for one caller | 3 of 3 | 466 to 480 | 22.1 to 22.6 |
| three at a time, in that series | the same | 9 of 9 | 475 to 482 | 3.5 to 13.8 |

**The rate of d9fd47e2 is not back.** The independent test measured 32 pages/s for it. The scans' share of the memory bounds the rate: at 22 pages/s it is fully in use, while most cores
are idle. A page keeps 64 bytes for each of its 92,000 scanned rows until its row list is built, where d9fd47e2 kept 48. Freeing the rows that did not match with their batch is the next thing to try.
A cache of the compressed source names was tried first and dropped, because the plan is compressed too.

## The share of the scans

In a heap profile, the 5,000 connections and the pages that were being planned lowered the capacity from 230 MiB to about 125. The scans got 62% of that, and held 66 to 85 MiB while no other page wanted the rest.
They may now use all but an eighth of the capacity and twice what other pages hold, up to their 28% of `memory_limit`, and held 104 to 142 MiB (`TestScansUseTheLoweredCapacityThatCheapPagesDoNot`).

These runs alternated on an idle machine with 32 cores, five times each.

| Runs | Build | Within 512 MiB | Peak, MiB | Pages/s |
| --- | --- | --- | --- | --- |
| alone | d9fd47e2 | 5 of 5 | 464 to 477 | 31.4 to 35.5 |
| alone | 4406786d | 5 of 5 | 446 to 450 | 24.8 to 25.0 |
| three at a time | d9fd47e2 | 10 of 15 | 467 to 672 | 0.3 to 13.1 |
| three at a time | 4406786d | 15 of 15 | 467 to 471 | 15.1 to 18.6 |

Planning the pages that are then refused took 28% of the CPU time and about 35 MB. Refusing a scan before its plan, when its account already fills the queue, is the next thing to try.
