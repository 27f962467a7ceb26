# An OpenDocument value without displayed text was lost

- **Found by:** an independent test of the connectors and file formats.
- **How it showed:** A tracked deletion of a number, and a cell with an empty format, did not match that number.
- **Cause:** The value was written only when text followed, and only for `table-cell`.
- **Fix:** It is written at the end of every kind of cell.
- **Test:** `TestSearchesTheValueOfACellWithoutText`.
