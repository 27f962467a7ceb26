# Positioned elements of a printed page left their lines

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** `CO2` and `"never approved"` missed a PDF from Chromium whose style sheet positions `sub` or makes `em` translucent.
- **Cause:** Such elements are drawn last, and text was read in drawing order.
- **Fix:** The words of a page are linked by position. A line that was not drawn in sequence is added to the notes with its neighbors.
- **Cost:** A sort of up to 2,048 words for each page. Further words, and rotated or right-to-left lines, have no such reading.
- **Test:** `positioned.pdf` in `TestIrregularTextIsFoundOrListed`.
