# A download from a frozen replica waited for over two minutes

- **Found by:** an independent test of the gateways.
- **Symptom:** With one of two replicas paused, about half of the downloads got `timeout` after 132 s, although `source_timeout` was 5 s.
- **Cause:** A download may wait in the gateway's queue for any time, so the node suspended its timeout until the header. Nothing told that wait from a frozen process.
- **Fix:** While it waits, the node asks that replica for `/healthz` on a connection of its own. If the replica is silent for `source_timeout`, the node repeats the download on the next one.
- **Cost:** One connection and one probe for each quarter of `source_timeout` in which a download waits and the replica answers nothing else. A frozen process behind a balancer's single URL can stay unnoticed.
- **Test:** `TestDownloadFromAFrozenReplicaIsRepeatedOnAnother`.
