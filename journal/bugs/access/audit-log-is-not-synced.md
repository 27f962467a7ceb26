# A power loss could drop the audit lines of served rows

- **Found by:** a review of the manual's caveats.
- **How it showed:** By reading: the file was written and never synced.
- **Cause:** `Log.Write` returned once the kernel had the line.
- **Fix:** A write waits for a sync that began after it, and all waiting lines share one. The directory of a new file is synced too. It costs a page up to two syncs of the disk. `BenchmarkWriteToFile` took 0.36 ms a line with one writer, and 0.044 ms (1.4 ms for each writer) with 32, in one run on a busy virtual machine.
- **Test:** `TestWriteReturnsAfterASyncThatCoversItsLine`, `TestWaitingWritersShareOneSyncAndItsError`, `TestStalledSyncFailsLaterWritesAtOnce`.
