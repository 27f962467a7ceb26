# Phrases of a PDF were lost at page breaks and in columns

- **Found by:** a review of the known bugs.
- **Symptom:** A phrase was missed if a footer, a header or another column was drawn inside it.
- **Cause:** Text was read only in drawing order.
- **Fix:** Left-aligned columns are also read downwards, and the last paragraphs of a page are joined with the first of the next.
  A single line cannot be told from a header or a footer, so the last four blocks of a page are also joined with the first four of the next.
- **Cost:** More text, and phrases that match down the cells of a table, or from a footer into the next page.
- **Test:** `TestJoinsAParagraphAcrossAPageBreak`, `TestJoinsAColumnThatIsDrawnLineByLine`, `TestJoinsSingleLinesAcrossAPageBreak`.
