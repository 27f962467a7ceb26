# With fleet_size, a node reported a source as healthy while its own requests failed

- **Found by:** an independent test of the operator's tools.
- **Symptom:** `ok` after 45 s of refused searches.
- **Cause:** After a failure the node waited for its turn to probe, which is up to 50 minutes away with 200 nodes. A timeout was not recorded at all.
- **Fix:** A request whose result contradicts the observation, a timeout included, makes a probe due within one interval.
- **Cost:** A probe from each node that meets a change of health.
- **Test:** `TestFailedSearchBringsTheProbeOfALargeFleetForward`.
