# The readings of adjacent spans ended without a sign

- **Found by:** an independent test of the fixes to text extraction.
- **How it showed:** After 40 Chinese paragraphs with five spans each, the spans `G`, `lobex` and `Holdings` neither matched `"globex holdings"` nor were listed.
- **Cause:** The Chinese context used up the bound on these readings, and reaching the bound was not reported.
- **Fix:** A second allowance of the same size holds readings without that context. A document that loses a reading or a context is listed as
  `too many parts`, and a REST row lists the field.
- **Cost:** Up to 16 KiB more text for such a document.
- **Test:** `TestPhraseInMixedSpansIsFoundAfterManyOthers`, `TestHTMLWithTooManyMixedSpansIsListed`
