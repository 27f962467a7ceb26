# Tests asserted the lower bound of a rate in real time

- **Found by:** a run of all checks on a loaded machine.
- **How it showed:** `TestFleetUsesAQuotaWithoutExceedingIt` measured less than 90% of the quota, and failed.
- **Cause:** It and `TestQuotaHoldsWhileTheOwnerChanges` start real processes, which cannot use a quota while they get no CPU.
- **Fix:** `TestFleetUsesTheWholeQuota` runs the same node counts, users and faults in virtual time, over in-memory links, with both bounds.
  The tests of real processes keep the upper bound, and count the served pages once the last one has arrived.
- **Cost:** None.

`TestSplitScanEndsItsPagesWhenEveryReplyIsEmpty` failed in 5 of 60 runs under load. Its source had no latency, so the requests that were
read ahead depended on when the merge got a CPU. With the same bounds and a latency in virtual time, it passed 100 of 100.
