# Number formats added false readings, and cut large workbooks

- **Found:** An independent test of the changes to text extraction. A workbook of 450,000 cells in the accounting format was cut as `too large`, and 1234.56 matched `1235`. Release 311a144 answers rightly.
- **Cause:** Every section of a format gave a reading, whatever the sign of the value. Fractions and scaling by thousands were read as digit masks.
- **Fix:** Sections for negative values and zero apply only to those. A reading that differs only in symbols is omitted. Scaling is applied, and a fraction gives its value.
- **Cost:** None.
- **Test:** `TestAccountingFormatAddsNoTextToACell`, `TestSearchesExtractedTextDirectlyAndThroughAGateway`.
