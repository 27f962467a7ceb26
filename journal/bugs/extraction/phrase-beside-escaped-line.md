# A phrase did not continue into a line with escapes or colors

- **Found by:** an independent test of text extraction.
- **How it showed:** `"to Zürich"` missed `Z\u00fcrich` at the start of a line. 7bad3e9 found it in a mail if a line with HTML came earlier; in 750
  generated mails, 228 such pairs of words were lost when distant lines became separate passages.
- **Cause:** Only the decoded lines of HTML were written with the words of their neighbors.
- **Fix:** A text of up to 1 MiB with backslash escapes or colors gets a decoded copy. A first fix gave such lines the same context, and
  [lost other matches](context-of-escaped-lines.md).
- **Cost:** That of the [copy](context-of-escaped-lines.md).
- **Test:** `TestJoinsAnEscapedLineWithItsNeighbors`.
