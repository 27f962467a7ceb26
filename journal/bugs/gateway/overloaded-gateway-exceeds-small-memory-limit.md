# An overloaded gateway exceeds a small memory limit (open)

- **Found by:** an independent test of the work on [costly sources](../../decisions/costly-sources.md).
- **Symptom:** 100 clients of 8 sources with fixed pages of 60 rows of 12 KB, over HTTP/2, took a gateway of two cores to 94 MiB for a limit of 64, to 120 for 96, and to 136 for 128.
  Over HTTP/1.1 it reached 85 for 64 and 108 for 96. 521ee719 reached 104 and 118 over HTTP/2. These are single runs on a busy machine.
- **Cause:** By the constants, and without a heap profile: leases may take 55% of the limit, while the 28 MiB of the executable and the 16 MiB of HTTP/2 buffers do not shrink with it.
  At 64 MiB, the runtime's limit and the executable alone take 68.
- **Why it is open:** No fix was tried. Smaller shares may refuse a page of 4 MiB at the smallest limit, which needs a test of its own.
- **Test:** `TestHeapAndExecutableFitInTheSmallestMemoryLimit`, which covers only that sum.
