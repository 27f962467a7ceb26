# An export failed on its own user's limits

- **Found by:** an independent test of exports.
- **Symptom:** With `user_limits.max_concurrency` 1, a large CSV export never wrote a row. With 4, `--originals` ended with `overloaded`.
- **Cause:** The CSV header needed a request beside the stream. Of 16 downloads, some were refused at every retry.
- **Fix:** The sources are listed before the stream. A download that `user_limits` has refused to its last retry runs again alone.
- **Cost:** None within the default limits.
- **Test:** `TestCSVExportNeedsNoSecondRequestDuringItsStream`, `TestDownloadThatExceedsUserLimitsIsRepeatedAlone`.
