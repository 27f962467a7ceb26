# One open export gave 503 to the files of a small node

- **Found by:** an independent test of the [memory leases](largest-requests-exceed-memory-limit.md). No release had it.
- **How it showed:** With `memory_limit: 64MiB`, a text file of 3 MB got `overloaded` for as long as an export of a slow source ran. The idle node read 8 MB.
- **Cause:** [Only a request that was alone](../gateway/overloaded-gateway-exceeds-small-memory-limit.md) could exceed the lowered hard limit, however little the others held.
- **Fix:** A request may exceed it while the other pages and scans hold at most an eighth of it. Exports do not count, and the total has the same bound as before.
- **Test:** `TestRequestExceedsASmallRuntimeLimitOnlyWhileOtherPagesHoldLittle`.

## What stays open

Such a request takes the node above 64 MiB: to 72 MiB with 62 sources, and to 77 MiB with 300. The executable has 30 MiB resident, the idle heap about 10, and the largest file 26, which leaves nothing for garbage.
A lower bound on files would make files unsearchable that are searched today, and stored tokens have pinned the present one, so it was not tried. `TestLargestFileStaysWithinTheSmallestMemoryLimit` is expected to fail.
