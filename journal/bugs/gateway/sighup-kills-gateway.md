# SIGHUP killed a gateway

- **Found by:** an independent test of the operator's tools.
- **Symptom:** The signal that reloads a node ended a gateway without a drain.
- **Cause:** The gateway had no handler for it.
- **Fix:** It logs a warning and goes on.
- **Cost:** Closing its terminal does not stop a gateway.
- **Test:** `TestGatewaySurvivesSIGHUP`.
