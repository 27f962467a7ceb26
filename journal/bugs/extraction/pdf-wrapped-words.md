# A word that a PDF wraps without a hyphen was lost

- **Found by:** an independent test of files.
- **Symptom:** An IBAN and an address in narrow cells were neither found nor listed, nor was a word with a drop cap.
- **Cause:** Lines were joined only at a hyphen.
- **Fix:** A word that fills a line of its cell, an identifier, a Korean word and a drop cap get a joined reading. Other line ends do
  not, since "kick" and "back" would match as one word.
- **Cost:** Two single words above each other may match as one.
- **Test:** `TestSearchesEachReadingOfAPDFInItsContext`, `TestDoesNotJoinTheLinesOfAPDFParagraph`.
