# A gateway with another `ordered_by` than its entry refused its own token

- **Found by:** an independent test of the gateways.
- **Symptom:** The first page was served, and the second got `source_reconfigured`, also after the file was repaired.
- **Cause:** The gateway fell back to another method, and on the next page looked for that method only among those with the planned ordering.
- **Fix:** It takes the method of the stored class, whose ordering the stream format verifies, and wraps a continuation whose ordering is not the planned one.
- **Cost:** None.
- **Test:** `TestChangeOfASettingKeepsTheRowsOrIsRefused`.
