# Close cells of a PDF table lost their phrases at a page break

- **Found by:** an independent test of the fixes to extraction.
- **How it showed:** A LibreOffice table with little padding lost the phrases that crossed a page break.
- **Cause:** Cells less than 0.7 em apart were one line.
- **Fix:** Lines are also split where a text object follows several words, and those columns are joined too.
- **Cost:** More joined lines. The text of one technical manual grew by 4%, and that of another not at all.
- **Test:** `close_cells.pdf` in `TestFurtherReadingsHideNoMatch`.
