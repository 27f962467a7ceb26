# Declaring `null_keys` during a large time order lost rows without a time

- **Found by:** an independent test of recorded histories. 62fbb870 has it too.
- **How it showed:** One of 300 gateway sources had no `null_keys`, and none of its matches had a time. After the true `null_keys: last` was declared, `newest` gave 1,196 of 1,226 rows on complete pages.
- **Cause:** The walk had left those rows for its end. The frontier kept that fact only while the present configuration lacked ranges, and then reduced the source to a key, which the rows now precede.
- **Fix:** The plan decides whether a source has a scan form, as it does for the token's reserve.
- **Test:** `TestScannedSourceKeepsItsRowsWithoutATimeOnceNullKeysIsDeclared`, and the test's script on real processes.
