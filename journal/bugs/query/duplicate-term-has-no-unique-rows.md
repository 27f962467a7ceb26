# A term that is given twice has a unique count of 0

- **Found by:** an independent test of the web page.
- **How it shows:** `/v1/count` with the terms `two`, `three` and `two` gives `two` a `unique_count` of 0, although rows match no other term.
- **Cause:** `TermTable.addRow` counts a row as unique only if it matches one index of the list, and each copy has an index of its own.
- **Fix:** Open, with no attempt yet.
- **Test:** `TestDuplicateTermKeepsItsUniqueCount`, which is expected to fail.
