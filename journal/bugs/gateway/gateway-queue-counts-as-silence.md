# Time in a gateway's queue counted as silence of the source

- **Found by:** an independent test of a cluster under faults.
- **Symptom:** Counts behind a gateway with `requests_per_second: 2` failed with `timeout`, although the source answered in 20 ms.
- **Cause:** The heartbeat needed progress of the request's own reads.
- **Fix:** It is also sent while the request has no call at the source, or waits for the request rate. A download cannot have a heartbeat, so it waits six times `source_timeout` for the gateway.
- **Cost:** Such a reply is not compressed. A download from a gateway that hangs fails six times later.
- **Test:** `TestRequestThatWaitsForTheLimitsHasAHeartbeat`, `TestDownloadMayWaitInTheGatewaysQueueForLongerThanSourceTimeout`.
