# A row that did not match refused a complete search

- **Found by:** an independent test of the [check for rows that ranges omit](ranges-omit-rows-without-a-time.md). No release has the bug.
- **How it showed:** One such row failed the last page, the export and the count of a query that did not match it, with `invalid_response`.
- **Cause:** The check read only keys.
- **Fix:** Once it has found such a row in a source that the engine filters, it reads those rows again and considers only matches.
- **Cost:** That second read, only for such a source.
- **Test:** `TestOnlyAMatchThatRangesOmitRefusesTheSearch`.
