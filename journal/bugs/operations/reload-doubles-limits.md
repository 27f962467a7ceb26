# A reload of a source doubled its limits

- **Found by:** an independent test of a cluster under faults.
- **Symptom:** On a node without `peers`, 20 requests a second for a limit of 10, until the scans from before the reload had ended.
- **Cause:** The old and the new connector each had a queue.
- **Fix:** The new policy inherits the queue, and sets its limits once the reload has succeeded.
- **Cost:** A pause that the source has asked for outlasts a reload; it is probed once a second.
- **Test:** `TestReplacementCountsTheRequestsOfItsPredecessorUnderItsOwnLimits`, `TestDownloadsLeaveASlotForPagesAcrossAReload`.
