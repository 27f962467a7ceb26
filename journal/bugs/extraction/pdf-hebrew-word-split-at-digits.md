# A Hebrew word in a PDF was split at its digits

- **Found by:** an independent test of extraction fixes.
- **How it showed:** A word such as `ב2024` in a PDF from LibreOffice was neither found nor listed.
- **Cause:** LibreOffice draws the runs of a line from the right, and each run from the left. `placeGlyph` takes each run for a line.
- **Fix:** `continuesLeftward` gives runs that touch a second reading as one word.
- **Cost:** The words around each such position are repeated in the notes.
- **Test:** The samples `hebrew_runs.pdf` and `hebrew_spaced_runs.pdf` in `TestSearchesExtractedTextDirectlyAndThroughAGateway`.
- **Same cause:** `writePageJoins` missed a phrase across a page break. It merges the runs first. Sample: `hebrew_runs_at_page_break.pdf` in `TestIrregularTextIsFoundOrListed`.
- **Same cause:** Such a word at the end of a line was only read joined with the next line. Its runs have the marker of a superscript, which is resolved apart from that of a line end.
