# Phrases of a PDF were lost at page breaks and in columns

- **Found by:** a review of the known bugs.
- **Symptom:** A phrase was missed if a footer, a header or another column was drawn inside it.
- **Cause:** Text was read only in drawing order.
- **Fix:** Left-aligned columns are also read downwards, and the last paragraphs of a page are joined with the first of the next. Still
  open: a paragraph with a single line on one of the pages, which this rule cannot tell from a header or a footer.
- **Cost:** More text, and phrases that match down the cells of a table.
- **Test:** `TestJoinsAParagraphAcrossAPageBreak`, `TestJoinsAColumnThatIsDrawnLineByLine`. Expected to fail:
  `TestJoinsSingleLinesAcrossAPageBreak`.
