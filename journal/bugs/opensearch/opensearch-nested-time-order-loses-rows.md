# A time order lost rows of OpenSearch if `time` was nested

- **Found by:** an independent test of the fixes to queries and stores.
- **How it showed:** `*` in the order `newest` ended without an error after 3,985 of 8,000 rows. Other queries failed with status 500.
- **Cause:** With `track_total_hits: false`, OpenSearch 3.5 skips documents that it takes for uncompetitive by the sort field, and does so wrongly for a nested field.
- **Fix:** Such a search counts its hits, which turns the skipping off. Arrays of times, missing times and mixed date types outside a nested object lost no row at that size.
- **Cost:** Each such page visits every matching document.
- **Test:** `TestIrregularDocuments/NestedTimeOrder`
