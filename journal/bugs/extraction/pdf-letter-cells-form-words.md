# Cells of one letter matched as a word

- **Found by:** an independent test of the fixes to extraction.
- **How it showed:** In a printed spreadsheet, the cells `N`, `E` and `T` matched `net`, so `NOT net` lost the file. Its text was three times as long.
- **Cause:** They were taken for a word with letter spacing.
- **Fix:** Beside ordinary words, distant letters are cells. So are separately drawn letters in a row with three other cells.
- **Cost:** A spaced word in such a row is not joined. Cells without those signs still are.
- **Test:** `*letter_cells.pdf` in `TestFurtherReadingsLoseNoRowUnderNot`.
