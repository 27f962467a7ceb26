# The page's export dropped a batch after an exception

Found by an independent test of the operator's tools. One row with 6 million escapes gave 3,500 of 5,000 rows and `complete: true`. An export whose blobs the browser had refused was also called ready.

- **Cause:** a regular expression overflowed the stack after the ledger had the batch. The exception counted as a network error, and the retry dropped the rows as repeats.
- **Fix:** strings are skipped without an expression, any exception ends the export for good, and one byte of each blob is read before the manifest is built.
- **Test:** web/test/unit/export-faults.test.js.
