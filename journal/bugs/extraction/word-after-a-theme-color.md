# The word after a theme color in a page header was lost

- **Found by:** an independent test of the connectors and file formats.
- **How it showed:** `&K01+000Confidential` was read as `01+000Confidential`, in XLSX and XLS.
- **Cause:** The pattern of the header codes knew only colors in hexadecimal.
- **Fix:** It also knows a theme and a tint.
- **Test:** `TestSearchesTheWordAfterEachCodeOfAPageHeader`.
