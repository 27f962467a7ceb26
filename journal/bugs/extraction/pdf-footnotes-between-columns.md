# Footnotes hid a phrase across two columns of a PDF

- **Found by:** an independent test of clients and connectors.
- **How it showed:** In documents from LibreOffice and Typst, a phrase from one column to the next was neither found nor listed.
- **Cause:** The footnotes of a column are drawn before the next column, and were passed over only at a page break.
- **Fix:** The last line above text in smaller type is joined with the next line of its size, if that is higher on the page.
- **Cost:** One more joined passage for each such column.
- **Test:** `TestJoinsColumnsAcrossFootnotes`.
