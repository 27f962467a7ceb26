# A wait in a gateway's queue failed downloads and hit counts

- **Found by:** a reading of the gateway's heartbeat.
- **How it showed:** A download that was queued at a gateway for over 6 times `source_timeout`, or a hit count that was queued for `source_timeout`, named a healthy source with `timeout`.
- **Cause:** The node waited less than the gateway may queue a download, and the `count` endpoint had no heartbeat.
- **Fix:** A download waits 26 times `source_timeout` for a gateway, whose write deadline does not run meanwhile. A node asks for a heartbeat in a count by a header, which an older gateway ignores.
- **Cost:** A download from a silent gateway fails later. A hit count still fails after a minute, like any reply of a gateway.
- **Test:** `TestDownloadWaitsForAsLongAsAGatewayMayQueueIt`, `TestCountThatWaitsForTheLimitsHasAHeartbeat`.
