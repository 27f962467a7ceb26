# A Japanese word across a PDF page break was missed

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** A term across a page break with a header was neither found nor listed.
- **Cause:** `writePageJoins` joined the lines with a space.
- **Fix:** It joins two letters of a script without spaces with a line break.
- **Cost:** None.
- **Test:** The sample `japanese_page_break.pdf` in `TestSearchesExtractedTextDirectlyAndThroughAGateway`.
