# Phrases of a PDF were lost at hyphens and superscripts

- **Found by:** an independent test of files.
- **Symptom:** `"third-party payment"` was missed at a line end, `"21st March"` with a raised ending, and `kickback` with an invisible
  soft hyphen.
- **Cause:** The second reading was one word without its neighbors. Every soft hyphen became a hard one.
- **Fix:** The layout marks each ambiguous position, and writes its second reading with 10 words on either side.
- **Cost:** With the other readings of a PDF, the text of 269 LaTeX manuals grew from 18 to 32 MB, and its extraction from 12 to 14 s of
  CPU.
- **Test:** `TestSearchesEachReadingOfAPDFInItsContext`, `TestSearchesAVisibleSoftHyphenInBothReadings`.
