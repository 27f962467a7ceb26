# The third grammar refused ordinary queries

- **Found by:** an independent test of the fixes to queries and stores.
- **How it showed:** `time>2024-03-01 08:00 VAT`, `subject:(737 800)` and a list of names and addresses over several lines were errors. The zone `MEZ` was a term, and hid the matches.
- **Cause:** Any short upper-case word that ends in T counted as a zone, a number was checked without the type of its field, and a comma at the end of a line was ignored.
- **Fix:** Zones are listed, `Query.Check` knows the type, and a comma continues a list.
- **Cost:** A zone that is not listed is a term.
- **Test:** `TestWordAfterATimeIsATerm`, `TestAmbiguousNumberIsRefusedByFieldType`, `TestTypedListMayMixNamesAndAddresses`
