# Tests asserted the lower bound of a rate in real time

- **Found by:** a run of all checks on a loaded machine.
- **How it showed:** `TestFleetUsesAQuotaWithoutExceedingIt` measured less than 90% of the quota, and failed.
- **Cause:** It and `TestQuotaHoldsWhileTheOwnerChanges` start real processes, which cannot use a quota while they get no CPU.
- **Fix:** `TestFleetUsesTheWholeQuota` runs the same node counts, users and faults in virtual time, over in-memory links, with both bounds.
  The tests of real processes keep the upper bound, and count the served pages once the last one has arrived.
- **Cost:** None.
