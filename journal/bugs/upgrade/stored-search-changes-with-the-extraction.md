# A stored search of file content changed its rows with no sign after an upgrade

- **Found by:** an independent test of the operator's tools.
- **How it showed:** Tokens of d9fd47e2 gained rows under the next release, and lost some under `NOT` and `unsearchable:true`, although the upgrade guide promised the same rows.
- **Cause:** A token pins the query's grammar and the settings, but not the code that extracts text.
- **Fix:** Each page of a search that an earlier release began, and whose query reads the content of files, has a notice that a catch-up is due. Keeping each earlier extractor was rejected: it
  would keep missing the very text that the fixes find. The promise of the same rows is weaker by this case.
- **Test:** `TestStoredSearchOfFileContentSaysThatTheExtractionHasChanged`.
