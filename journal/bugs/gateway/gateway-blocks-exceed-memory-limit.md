# Large rows took a gateway above its memory limit

- **Found by:** an independent test of the limits.
- **Symptom:** 32 clients of rows of 200 to 750 KB took a gateway of 128 MiB to 149 MiB, and to 217 in earlier runs.
- **Cause:** The buffer of a block grew by appends, outside every account and without waiting for the collector. That was 60% of the allocations. The resident part of the executable had also grown from 20 to 28 MiB.
- **Fix:** A block of 256 KiB or more reserves twice its size in a budget of 6% of `memory_limit` while it is encoded, and its buffers are allocated once. The rows are then dropped, so their lease covers the block
  while it is sent. The runtime's limit allows for 28 MiB of executable.
- **Result:** The peak is 120 MiB. On cores that other processes saturate it was 123 to 139 MiB in four runs, since the live heap can then reach the runtime's limit.
- **Cost:** Large blocks wait for each other, and the heap of a node or a gateway has 8 MiB less.
- **Test:** `TestLargeBlockWaitsForTheEncodingBudget`, `TestLargeBlockAllocatesNoMoreThanItReserves`.
