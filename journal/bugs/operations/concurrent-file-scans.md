# Concurrent scans of a bucket refused each other

- **Found by:** an independent test of files.
- **Symptom:** Of 16 searches over 269 PDFs on a node of 512 MiB, 1 or 2 finished in 100 s, with about 250 refusals.
- **Cause:** Each scan downloaded 16 MiB before it extracted anything, which filled the budget. A page also kept the peak of one reply
  in its lease until it ended.
- **Fix:** `scanQueue` delays a reply until its estimated memory fits. `Usage.Free` returns 8 MiB or more to the limiter.
- **Cost:** Large scans of one source wait for each other. In one run on four cores of a loaded machine, all 16 finished, after
  106 to 244 s and 30 refusals, with a peak of 490 MiB. In three runs on earlier states of the fix, whose clients retried for 100 s and
  waited 150 s for a page, 6 to 10 finished. The old code was not run with the longer limits.
- **Test:** `TestConcurrentScansDoNotExhaustTheBudget`, `TestAPageReturnsTheWorkingMemoryOfFiles`.
