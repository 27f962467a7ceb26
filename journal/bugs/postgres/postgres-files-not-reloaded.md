# A renewed PostgreSQL root certificate was not loaded

- **Found by:** an independent test of upgrades and reloads.
- **Symptom:** `unreachable` until the node restarted.
- **Cause:** The driver read the files of `dsn` itself, so the node neither watched them nor resolved them against the configuration's
  directory.
- **Fix:** The connector resolves and registers them.
- **Cost:** A relative path that relied on the working directory must be changed.
- **Test:** `TestFilesOfTheDSNAreRelativeToTheConfigurationAndReloaded`.
