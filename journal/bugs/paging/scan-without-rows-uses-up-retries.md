# An export without matches gave up although it advanced

- **Found by:** an independent test of exports.
- **Symptom:** The seventh graceful restart of a node ended a scan that had advanced between all of them.
- **Cause:** The client counted only rows as progress.
- **Fix:** A checkpoint with a new token is progress too, once a line other than a source's failure follows it.
- **Cost:** The client keeps a hash of each checkpoint.
- **Test:** `TestExportWithoutRowsResumesWhileItsScanAdvances`.
