# SIGHUP did not reopen the audit log while the configuration was invalid

- **Found by:** an independent test of the operator's tools.
- **How it showed:** After a rotation, lines kept going to the renamed file, and were lost once the rotation deleted it.
- **Cause:** Only a successful reload opened the file again.
- **Fix:** From the start of any reload, the log of the previous configuration opens its path for each line.
- **Cost:** Two `open` calls a line until a reload succeeds.
- **Test:** `TestSIGHUPReopensTheAuditLogDespiteAnInvalidConfiguration`.
