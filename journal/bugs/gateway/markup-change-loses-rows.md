# `markup: false` at a gateway made open searches lose rows

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A bookmark returned 90 of 180 rows, and ended as complete.
- **Cause:** An entry does not say which fields have markup, so the gateway decided by its current file, and no hash covered the setting.
- **Fix:** The stream format of a new walk covers every rule that the gateway's file changes in the pinned fields, and `upstream.settings` covers the setting for a frontier. A token of 0.7.0 cannot tell whether the setting is new, so it continues, and lists the source as unverified.
- **Cost:** The entry of a sortable source with `markup: false` must be printed again before a time order with a catalog can read that field.
- **Test:** `TestChangeOfASettingKeepsTheRowsOrIsRefused`, `TestStoredTokenThatLacksASettingContinuesAsUnverified`.
