# A small node with many clients exceeds its memory limit

- **Found by:** a run of `pushed-peak` with 2,500 walks on two nodes of 128 MiB and 2 cores, on a loaded machine.
- **Symptom:** A node peaked at 130 MiB in the last release, and at 136 to 142 MiB in three later runs. Every unserved page was a
  prompt `overloaded`, and none named a source.
- **Cause:** Connections and requests without a lease are live memory, and the binary's resident pages take 25 MiB where 20 are
  assumed. The number of connections with a request in flight had no bound but the descriptor limit.
- **Fix:** Partial: that number is bounded by memory too, at 56 KiB each. This is above the 1,250 of the run. Assuming 28 MiB for
  the binary, and letting each request wait for the collector, gave 126 to 152 MiB in six runs and was undone.
- **The burst:** Samples of one node with 1,250 walks show 115 MiB under steady load, and the peak in the first seconds. Pages took the
  whole capacity before a collection had measured the new connections. Admission now deducts 24 KiB for each goroutine that has started
  since then, the capacity falls at once above 62% live memory, and new connections and requests wait for an overdue collection.
  On a loaded machine, 9 of 10 runs kept 128 MiB (119 to 135), against 2 of 14 before (123 to 160). Without that wait, 2 of 6 did.
  Assuming 28 MiB for the binary as well lowered no peak, and served a third of the pages.
- **What admission cannot do:** `fedsearch --version` alone peaks at 33,412 KiB (`/usr/bin/time -f %M`), before any file is read.
  An idle node has 33 MiB resident, of which 24 MiB are pages of the binary, so no bound on clients can keep the minimum
  `memory_limit` of 32 MiB. One more run at 128 MiB peaked at 138 MiB, with 25 MiB of such pages. A sixteenth of the bound on connections
  lowered the test's peak from 46 or 47 MiB to 37 MiB in three runs each. That is still above its 32 MiB and turns `overloaded` into closed connections, so it was undone.
- **Cost:** Beyond about 8,400 busy connections at 512 MiB, a new connection is closed. A burst gets `overloaded` sooner.
- **Test:** `TestBusyConnectionsAreBoundedByMemory`, `TestBurstOfGoroutinesLowersTheCapacityBeforeTheNextCollection`,
  `TestCriticalLiveMemoryLowersTheCapacityInOneSample`, `TestNewConnectionsWaitForTheCollectorAboveTheMemoryLimit`.
  `TestSmallNodeWithManyClientsStaysWithinMemoryLimit` peaks at 54 to 55 MiB of 64
  since [the runtime's limit leaves more for the executable](../gateway/overloaded-gateway-exceeds-small-memory-limit.md).
