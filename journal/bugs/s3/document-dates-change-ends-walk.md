# `document_dates: false` ended open searches as complete

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A bookmark of a date range returned 0 of 100 files, and an export without them was called complete.
- **Cause:** The setting was classified as harmless, because it moves no position. It does decide which files match.
- **Fix:** It is pinned for the field `time`, in `s3` and `directory`. A token of 0.7.0 is equal with and without it, so it continues, and lists a source that has it as unverified.
- **Cost:** A catalog with such a source must be updated.
- **Test:** `TestChangeOfASettingKeepsTheRowsOrIsRefused`, `TestStoredTokenThatLacksASettingContinuesAsUnverified`.
