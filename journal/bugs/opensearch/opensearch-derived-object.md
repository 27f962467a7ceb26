# A derived field of type `object` blocked an index

- **Found by:** an independent test of queries and connectors.
- **How it showed:** Every search failed with `invalid_response`.
- **Cause:** Its `properties` hold strings, which the mapping's type could not decode.
- **Fix:** Only the names of derived and runtime fields are decoded.
- **Cost:** None.
- **Test:** `TestIrregularDocuments/DerivedObject`
