# A server that failed during its shutdown exited with 130

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A gateway whose drain timed out exited as if it had been interrupted.
- **Cause:** Every error after a signal became 130.
- **Fix:** `serve` and `gateway`, which normally end by a signal, exit with 1.
- **Cost:** None.
- **Test:** `TestServerThatFailsAfterASignalExitsWithFailure`.
