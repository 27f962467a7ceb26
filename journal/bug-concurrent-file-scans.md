# Concurrent scans of a bucket refused each other

- **Found by:** an independent test of files.
- **Symptom:** Of 16 searches over 269 PDFs on a node of 512 MiB, 1 or 2 finished, with about 250 refusals.
- **Cause:** Each scan downloaded 16 MiB before it extracted anything, which filled the budget. A page also kept the peak of one reply
  in its lease until it ended.
- **Fix:** `scanQueue` delays a reply until its estimated memory fits. `Usage.Free` returns 8 MiB or more to the limiter.
- **Cost:** Large scans of one source wait for each other.
- **Test:** `TestConcurrentScansDoNotExhaustTheBudget`, `TestAPageReturnsTheWorkingMemoryOfFiles`.
