# Narrow columns of a PDF lost longer phrases at a page break

- **Found by:** an independent test of clients and connectors.
- **How it showed:** In tables and columns from Chromium, LibreOffice and Typst, phrases of 3 to 5 words were neither found nor listed.
- **Cause:** Only one line on either side of the break was joined.
- **Fix:** Each side is extended by its adjacent lines, to 10 words or 120 bytes.
- **Cost:** With the other new joins, the text of a technical manual grew by 13%. That of 78 samples with small pages grew by
  about 40%, and at most by 136%. They lost no earlier reading.
- **Test:** `TestJoinsSeveralShortLinesAcrossAPageBreak`.
