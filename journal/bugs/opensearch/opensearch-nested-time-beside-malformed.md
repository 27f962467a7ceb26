# A nested time is not shown beside a malformed one

- **Found by:** an independent test of the fixes to queries and stores.
- **How it showed:** A document with the nested times `2024-03-01` and `n/a` has no `time` in its row, although the cluster sorts it by the first.
- **Cause:** The cluster returns no `fields` for a path with a malformed value.
- **Fix:** With `ignore_malformed`, the search also asks for the doc values of the 100 earliest nested objects. Comparisons read the others from `unparsed_values`.
- **Cost:** Inner hits for each document of such an index.
- **Test:** `TestNestedTimeBesideAMalformedOneIsShown`
