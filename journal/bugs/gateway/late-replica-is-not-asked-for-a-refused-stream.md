# A replica that had been late was not asked for a refused stream

- **Found by:** an intermittent failure of `TestStreamThatAReplicaWithAnEarlierFileRefusesIsReadFromAnother` on a busy machine.
- **Symptom:** While the replicas of a site had different files, a page failed with `source_reconfigured` although a running replica had the source.
- **Cause:** The node skipped unresponsive replicas when it repeated a refused stream, and a reply that begins 100 ms late marks a replica as such. A repeated reply that was cut also counted as a refusal.
- **Fix:** The node asks unresponsive replicas last. A cut reply is a transient failure, so the request is repeated.
- **Cost:** While a replica is frozen, a void position is refused one `source_timeout` later.
- **Test:** `TestRefusedStreamIsReadFromAReplicaThatHasJustFailed`.
