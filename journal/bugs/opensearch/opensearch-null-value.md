# A date's `null_value` was compared as its value

- **Found by:** an independent test of queries and connectors.
- **How it showed:** `NOT closed<2020-01-01` lost a document with `closed: null`.
- **Cause:** Dates are read from the doc values.
- **Fix:** A null in `_source` is a missing value. The field `time` keeps the substitute, because the cluster sorts by it.
- **Cost:** None.
- **Test:** `TestIrregularDocuments/NullValue`
