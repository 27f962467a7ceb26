# A `bytea` column was neither searched nor listed

- **Found by:** an independent test of queries and connectors.
- **How it showed:** A word in it was not found.
- **Cause:** Its text is hexadecimal.
- **Fix:** A text field of that type is listed in `unsearchable_parts`.
- **Cost:** None.
- **Test:** `TestBinaryColumnIsListedAsUnsearchable`
