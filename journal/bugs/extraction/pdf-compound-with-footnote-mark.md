# A footnote mark or a narrow cell hid half of a compound in a PDF

- **Found by:** an independent test of text extraction.
- **How it showed:** `party` was neither found nor listed in `third-party²` with a line end after the hyphen. The same held in narrow cells. 7bad3e9 has the fault too.
- **Cause:** The reading that keeps the hyphen also joined the mark, or the adjacent line of the cell, to the word.
- **Fix:** Such a passage gets one more reading, with its hyphens and with the other markers as separators.
- **Cost:** With the fix of compounds at page breaks, the text of 700 generated PDFs grew by 4%.
- **Test:** `TestSeparatesACompoundAtALineEndBesideOtherReadings`.
