# A renamed copy of an export passed with an edited item list

- **Found by:** an independent test of exports.
- **Symptom:** All files were copied under another name in one directory. A rerun on the copy exited 0 whatever its item list held.
- **Cause:** It hashed the files that the manifest names, which were those of the first export.
- **Fix:** The command fails if the output has an item list that its manifest does not name.
- **Cost:** None.
- **Test:** `TestCopyUnderAnotherNameDoesNotPassByTheFirstExportsFiles`.
- **Same cause:** An output that was renamed with only its manifest passed, although the manifest named a file that did not exist. The name of the output is
  checked too, so a renamed export of `474762e` or of the web page needs its name back. Test: `TestOutputThatWasRenamedWithOnlyItsManifestIsRefused`.
