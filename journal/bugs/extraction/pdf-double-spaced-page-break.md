# Double-spaced text of a PDF lost its phrases at each page break

- **Found by:** an independent test of clients and connectors.
- **How it showed:** In a LibreOffice document with a header and a footer, 17 pairs of words across breaks were neither found nor listed.
- **Cause:** The header and the footer had the spacing of the text, so they counted as its first and last lines.
- **Fix:** Near the edge of a page, a line beside a short one is joined too.
- **Cost:** A phrase can also match across a short first or last line of a page.
- **Test:** `TestJoinsDoubleSpacedTextAcrossAPageBreak`.
