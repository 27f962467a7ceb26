# A footnote mark hid a phrase across a page break of a PDF

- **Found by:** an independent test of clients and connectors.
- **How it showed:** The phrase was missed if the first line of the next page ended in a mark, under a close header.
- **Cause:** The mark's font size separated the line from its paragraph, so it counted as a part of the header.
- **Fix:** A line after a short one is joined too. A final mark no longer decides the font size of a joined line.
- **Cost:** More joined lines in the notes.
- **Test:** `TestJoinsALineWithAFootnoteMarkAcrossAPageBreak`.
