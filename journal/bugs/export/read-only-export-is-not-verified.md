# A read-only export could not be verified

- **Found by:** an independent test of the operator's tools.
- **How it showed:** A rerun on a finished export failed with `permission denied`.
- **Cause:** The output was always opened for writing.
- **Fix:** If that is refused, a finished export is opened for reading.
- **Cost:** None.
- **Test:** `TestReadOnlyExportIsVerified`.
