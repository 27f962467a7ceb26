# Formatted cells lost readings that version 0.7.0 had

- **Found by:** an independent test of the displayed numbers.
- **How it showed:** `078051120` missed the cell `078-05-1120`, `0.50` missed `.50`, and `regex("1250\.50")` missed `1,250.50`. A time in the format `hh:mm:ss,000` lost its date. With `General` as the fourth section of a format, the row held that word in place of a cell's text.
- **Cause:** A cell had only its displayed text and its value, and the parser knew neither form of a code.
- **Fix:** The digits with their leading zeros are a further reading, and an amount without its grouping is a note if it differs from the value. The parser reads both codes.
- **Cost:** A line of text for each such cell.
- **Test:** `TestSearchesTheDigitsOfACellWithoutItsPunctuation`, `TestSearchesATimeWithADecimalComma`, `TestGeneralDisplaysTheTextOfACell`
