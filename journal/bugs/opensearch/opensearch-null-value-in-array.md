# A date's `null_value` counted inside an array

- **Found by:** an independent test of the fixes to queries and stores.
- **How it showed:** `NOT closed<2020-01-01` lost a document with `closed: [null]`.
- **Cause:** Only a single null was recognized.
- **Fix:** The connector removes the `null_value` once for each null. If it cannot parse that value, the row holds the array in `unparsed_values`.
- **Cost:** None.
- **Test:** `TestIrregularDocuments/ArrayOfNulls`, `TestNullBesideATimeIsNoTime`
