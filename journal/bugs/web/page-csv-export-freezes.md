# A row with many blank lines froze a CSV export

Found by an independent test of the operator's tools. The row had 65,000 empty lines.

- **Cause:** the search for formulas scanned the rest of a run from each of its line breaks.
- **Fix:** a run is matched once.
- **Test:** "a row with millions of escapes and blank lines…" in web/test/unit/export-faults.test.js.
