# A replica with an earlier file failed half of all pages

- **Found by:** an independent test of the gateways.
- **Symptom:** About 29 of 60 pages got `source_reconfigured` for a source that one of two replicas lacked.
- **Cause:** The node repeated a stream on another replica only if its source was unreachable.
- **Fix:** It repeats the request on the other replicas while a stream is refused before its first batch. Records and originals do the same.
- **Cost:** A void position costs one request to each replica before it is refused.
- **Test:** `TestStreamThatAReplicaWithAnEarlierFileRefusesIsReadFromAnother`.
