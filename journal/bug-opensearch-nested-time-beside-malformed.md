# A nested time is not shown beside a malformed one

- **Found by:** an independent test of the fixes to queries and stores.
- **How it showed:** A document with the nested times `2024-03-01` and `n/a` has no `time` in its row, although the cluster sorts it by the first.
- **Cause:** The cluster returns no `fields` for a path with a malformed value.
- **Fix:** Open, and not attempted in code. Comparisons find the row by `unparsed_values`.
- **Cost:** None.
- **Test:** `TestNestedTimeBesideAMalformedOneIsShown` is expected to fail
