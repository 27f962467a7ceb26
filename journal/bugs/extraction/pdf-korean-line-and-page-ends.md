# Korean at the end of a PDF line or page was missed

- **Found by:** an independent test of extraction fixes.
- **How it showed:** In PDFs from LibreOffice, a word such as `50만원` was missed if a line ended after its digits, and a phrase such as `"50만원 송금"` if a line ended between its words.
- **Cause:** Only a wrap between two Hangul syllables on one page could join a word. The second reading joined both the gap after the digits and the wrap, and a page join had no second reading.
- **Fix:** Hangul on either side of the end of a line or page may join a word. A further reading joins the gaps and keeps the wraps. Notes of page joins and columns get a second reading.
- **Cost:** One more copy of each such passage in the notes.
- **Test:** The four `korean_` samples in `TestSearchesExtractedTextDirectlyAndThroughAGateway`.
