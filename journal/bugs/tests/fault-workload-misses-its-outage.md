# The fault workload could miss its outage

- **Found by:** a run of all checks on a loaded machine. A review rejected the first fix, which ran the workload again.
- **How it showed:** `TestNoPromiseBreaksWhileNodesAndSourcesFailUnderLoad` failed with "the history has no named failures". With eight
  copies on one core, none of the eight histories had one, and seven had no last page.
- **Cause:** Faults and walks ended by the clock. Each outage lasts 1 s and begins with or soon after a restart of nodes, so on a slow
  machine it was over before a read had used up its retries.
- **Fix:** With `until_reported`, an outage lasts until a reply has named its source. With `min_ends`, a walk goes on to its last page. The workload runs once.
- **Cost:** A longer run on a slow machine.
- **Test:** That test, and `TestWalkContinuesToItsMinimumOfEnds`.
