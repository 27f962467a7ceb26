# A date's `null_value` counted inside an array

- **Found by:** an independent test of the fixes to queries and stores.
- **How it showed:** `NOT closed<2020-01-01` lost a document with `closed: [null]`.
- **Cause:** Only a single null was recognized.
- **Fix:** An array of nulls is a missing value. It stays open for a null beside a time: the doc values are sorted, and only the cluster can parse the `null_value` to say which of them it is.
- **Cost:** None.
- **Test:** `TestIrregularDocuments/ArrayOfNulls`; `TestNullBesideATimeIsNoTime` is expected to fail
