# A footnote mark interrupted a phrase

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** `"fee was paid"` missed `fee¹ was paid` in a PDF from LibreOffice.
- **Cause:** Both readings of a superscript kept its text.
- **Fix:** PDFs and HTML have a third reading without the mark.
- **Cost:** The passage around each mark is repeated once more.
- **Test:** `footnote.pdf` and `footnote.html` in `TestIrregularTextIsFoundOrListed`.
