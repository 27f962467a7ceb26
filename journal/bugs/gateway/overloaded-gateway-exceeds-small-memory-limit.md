# An overloaded gateway exceeded a small memory limit

- **Found by:** an independent test of the work on [costly sources](../../decisions/costly-sources.md).
- **How it showed:** 100 clients of 8 sources with fixed pages of 60 rows of 12 KB took a gateway of two cores to 94 MiB for a limit of 64, to 120 for 96, and to 136 for 128.
- **Cause:** The leases were shares of `memory_limit`, although the executable's resident pages, now 31 MiB, and the 16 MiB of HTTP/2 buffers do not shrink with it. At 64 MiB, the runtime's limit and the executable alone took 68.
  Each stream also kept its last row after the lease had released it.
- **Fix:** The runtime's limit leaves 32 MiB for the executable and about 10 MiB for what is allocated during a collection. Live memory may reach 70% of that limit, and the HTTP/2 buffers a sixteenth.
  A request that is [nearly alone](../operations/open-export-locks-out-files-on-a-small-node.md) keeps the earlier bound, because the largest readable file follows from `memory_limit` and tokens have pinned it.
- **Cost:** Below about 210 MiB, a process admits less at once. At 64 MiB it holds 219 busy connections where it held 292.
- **Test:** `TestHeapAndExecutableFitInTheSmallestMemoryLimit`, `TestRequestExceedsASmallRuntimeLimitOnlyWhileOtherPagesHoldLittle`.

These are single runs of 10 s over HTTP/1.1 on a busy machine. HTTP/2 was not measured again.

| `memory_limit` | Peak before | Peak after | Pages before | Pages after |
| --- | --- | --- | --- | --- |
| 64 MiB | 98 MiB | 62 MiB | 77 | 54 |
| 96 MiB | 124 MiB | 93 MiB | 201 | 559 |
| 128 MiB | 141 MiB | 112 MiB | 700 | 670 |
