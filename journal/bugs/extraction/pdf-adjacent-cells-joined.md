# Adjacent cells of a printed table became one word

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** In PDFs from LibreOffice Calc and Chromium, the word after a clipped or right-aligned cell was neither found nor listed.
- **Cause:** Only a gap separated two words.
- **Fix:** A new text object is read both joined and apart if its clipping path differs, it overlaps the previous glyph, or it has a letter after a digit. Cells that touch with none of these signs look like the runs of one word, and stay joined.
- **Cost:** A second reading at each such position.
- **Test:** The samples `clipped_cells.pdf`, `aligned_cells.pdf`, `overlapping_cells.pdf` and `runs.pdf` in `TestSearchesExtractedTextDirectlyAndThroughAGateway`.
- **Regression:** An independent test of this fix lost phrases in PDFs from Chromium and LibreOffice. The split reading had become the first, which is the only one of columns and page breaks. A hyphen or an overprinted letter with its own clipping path also broke its word. Cell edges have markers of their own: the text is read with all cells joined, and each passage with one is read again with them split. Samples: `runs_at_page_break.pdf`, `runs_in_column.pdf`, `clipped_hyphen.pdf` and `clipped_bold.pdf`.
- **Open:** `TestSeparatesTheWordsOfTouchingCells` has cells with none of these signs, and is expected to fail.
- **Attempt:** Every touching text object was taken for a cell edge. `runs.pdf`, which draws `fee` and `ding` with the same operators, was then lost under
  `feeding NOT ding`. That sample must not be listed either, so the attempt was undone.
