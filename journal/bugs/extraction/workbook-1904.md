# Dates of a 1904 workbook were four years early

- **Found by:** an independent test of mail.
- **Symptom:** `2024-03-01` was not found.
- **Cause:** `x15:workbookPr` reset the flag of `workbookPr`.
- **Fix:** An element without the attribute leaves the flag set.
- **Cost:** None.
- **Test:** `TestAnExtensionDoesNotResetTheDateSystem`.
