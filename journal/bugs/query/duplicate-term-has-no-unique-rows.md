# A term that was given twice had a unique count of 0

- **Found by:** an independent test of the web page.
- **How it showed:** `/v1/count` with the terms `two`, `three` and `two` gave `two` a `unique_count` of 0, although rows matched no other term.
- **Cause:** `TermTable.addRow` counts a row as unique only if it matches one index of the list, and each copy had an index of its own.
- **Fix:** Only the first of equal terms is matched, and each copy reports its figures. Letter case and quotes do not count, unless a term has a field name or a regular expression.
- **Cost:** None. A checkpoint of 0.7.0 keeps its rule.
- **Test:** `TestDuplicateTermKeepsItsUniqueCount`
