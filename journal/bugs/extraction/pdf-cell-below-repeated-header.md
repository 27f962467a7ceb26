# A PDF cell that continues below a repeated header row loses phrases

- **Found by:** an independent test of text extraction.
- **How it showed:** In 36 of 507 PDFs from Chromium without soft hyphens, all with tables, pairs of words were neither found nor listed. Those that were examined crossed a page break.
- **Cause:** Only lines with at most two baselines of their size above them, or below them, are joined across a page break.
- **Fix:** None. Allowing six baselines above a cell found 113 more of 472 missed pairs, and added 8,934 false ones. It was undone.
- **Cost:** None.
- **Test:** `TestJoinsACellBelowARepeatedHeaderRow`, which is expected to fail.
