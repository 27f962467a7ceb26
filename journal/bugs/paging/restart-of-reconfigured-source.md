# `restart_sources` did not resolve `source_reconfigured`

- **Found by:** an independent test of exports.
- **Symptom:** The advised flag gave the same error again.
- **Cause:** A restart reset the position but kept the source's plan.
- **Fix:** A restart plans the source again if its plan no longer fits. It is refused by name if the query needs a field that is gone.
- **Cost:** None.
- **Test:** `TestRestartReadsAReconfiguredSourceAgain`, `TestRestartIsRefusedIfTheQueryHasLostItsField`.
