# A phrase did not continue into a line with escapes or colors

- **Found by:** an independent test of text extraction.
- **How it showed:** `"to Zürich"` missed `Z\u00fcrich` at the start of a line. 7bad3e9 found it in a mail if a line with HTML came earlier; in 750
  generated mails, 228 such pairs of words were lost when distant lines became separate passages.
- **Cause:** Only the decoded lines of HTML were written with the words of their neighbors.
- **Fix:** Lines with backslash escapes or colors get the same context, in a text of up to 1 MiB. A larger log would reach the limit of text sooner.
- **Cost:** Up to 128 more bytes of text for each such line. Two adjacent passages can form a false phrase, as two decoded lines could before.
  In 750 generated text files, 6 phrases of six words no longer match beyond the context, and about 25,000 more do.
- **Test:** `TestJoinsAnEscapedLineWithItsNeighbors`.
