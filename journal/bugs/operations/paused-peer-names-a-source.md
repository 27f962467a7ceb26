# A paused peer made nodes name a healthy source

- **Found by:** an independent test of a cluster under faults.
- **Symptom:** `rate_limited` while a paused node held the permits, and `timeout` while a paused node was the relay.
- **Cause:** A permit lasted a fixed 10 s. A search that its client abandoned marked the path to the source as failed, and the wait for the relay counted as silence of the source.
- **Fix:** A permit lasts while its holder answers pings, and one that may be stale is confirmed before use. An abandoned attempt says nothing about the path. A relay must answer, with the timeout suspended, before it gets a request, and its failure restarts the timeout.
- **Cost:** One more round trip between nodes for each relayed attempt.
- **Test:** `TestPermitOfASilentNodeIsRevokedBeforePagesTimeOut`, `TestAbandonedReadDoesNotMarkThePathAsFailed`, `TestWaitForASilentRelayIsNoSilenceOfTheSource`.
