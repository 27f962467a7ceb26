# A copy of an export whose name differs in letter case passed with an edited item list

- **Found by:** an independent reading of the fixes to exports.
- **How it showed:** `Rows.jsonl` beside `rows.jsonl` was verified by the item list of the latter.
- **Cause:** The names were compared without letter case, on every file system.
- **Fix:** The file system decides whether two names are one file.
- **Cost:** None.
- **Test:** `TestNameInAnotherLetterCasePassesOnlyIfItNamesTheSameFiles`.
