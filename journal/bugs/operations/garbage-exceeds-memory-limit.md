# Garbage took a node with little CPU above its memory limit

- **Found by:** a run of the tests on a loaded machine.
- **Symptom:** `TestFreshNodeStaysWithinMemoryLimit` failed now and then, once with 953 MiB on a node of 512 MiB.
- **Cause:** The Go runtime's limit is soft. When the collector's threads are descheduled, marking takes hundreds of milliseconds,
  and the other threads go on allocating. A trace showed the heap growing from 372 to 497 MB within one cycle.
- **Fix:** After each MiB that replies reserve, the runtime's memory is read. Above the runtime's limit, all replies wait for a
  collection. With `GOMAXPROCS` of 32 or 96 on 3 or 4 cores of a loaded machine, 5 of 40 runs exceeded 512 MiB without the fix,
  and 0 of 40 with it (at most 498 MiB).
- **Cost:** One reading of the runtime's metrics for each MiB, and a pause of one collection at the limit.
- **Test:** `TestAllocationWaitsForACollectionOnlyAboveTheRuntimeLimit`, `TestFreshNodeStaysWithinMemoryLimit`.
