# An export saved another project's documents as originals

- **Found by:** an independent test of exports and the operator's tools.
- **How it showed:** A REST source got other `variables` between the rows and `--originals`. All 5 files were those of the other project, and the manifest said `complete: true`.
- **Cause:** Only mails and objects were compared with their rows.
- **Fix:** If the scope differs from one that the export read, the declared fields of the record must equal those of the row. Otherwise the original is missing.
- **Cost:** One more request for each such original. A record that was also edited has no original.
- **Test:** `TestRecordOfAnotherScopeIsNotTheOriginalOfItsRow`
