# `demo --records` failed a file for one row without a time

Found by an independent test of the web page.

- **Cause:** the demo declared `null_keys: none` for every file.
- **Fix:** it declares `first` for a file with such a row.
- **Test:** `TestRecordsFileWithARowWithoutATimeDeclaresItsPosition` in internal/sim/federation.
