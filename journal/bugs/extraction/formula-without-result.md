# A formula without a stored result was neither searched nor listed

- **Found by:** an independent test of the guide to a matter.
- **How it showed:** The total of a workbook that openpyxl had written was missed.
- **Cause:** An empty value was taken for an empty cell.
- **Fix:** The file is listed as `formula without result`, in XLSX, XLS, ODS and Excel 2003 XML. That includes the placeholders of other libraries: 0 in a workbook that asks for a calculation, and the empty string for every formula of an XLS file.
- **Cost:** Such files count as unread, under the reason `other`.
- **Test:** `TestListsAFormulaWithoutAResult`
