# A displayed number was searched apart from its row, or not at all

- **Found by:** an independent test of the guide to a matter.
- **How it showed:** `invoice W/3 "INV-70001"` and `"margin 12.3%"` missed adjacent cells. `$5,357.14` in a built-in format, `6,555.679`, `7 1/4`, `131:11` and `REF7001x` were missed anywhere, and so was every formatted cell of Excel 2003 XML.
- **Cause:** The row held the value, and the displayed text was a note. The formatter knew only masks of digits, without grouping, and ten built-in formats.
- **Fix:** Package `numberformat` displays a value by any format code. The row holds that text, and the value is an alternative of the cell and a note. XLSX, XLS, Excel 2003 XML and OpenDocument share `addCellReading`. Of 812 pairs of a format and a value, 784 have the words that LibreOffice displays. The others are its overflows, negative times, `#.##` for 0, and fractions, for which it takes the nearest one and this package the last convergent.
- **Cost:** A search that misses a sheet of 100,000 rows with four formatted cells each took about 2 s, and 0.6 s with 0.7.0, on a busy machine. An alternative takes about 105 bytes. Beyond 64 MiB of them, or half of the memory of a file, the rest is still searched and the file is listed as `too large`. A phrase, a wildcard or a regular expression that matches only the stored value of a grouped amount is now a possible match.
- **Test:** `TestSearchesEachReadingOfACellInItsRow`, `TestDisplaysANumber`, `TestDisplaysTheBuiltInFormats`, `FuzzFormat`
