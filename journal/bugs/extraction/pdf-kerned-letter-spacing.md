# Kerning split a word with letter spacing

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** `ROYALTY` missed a heading with a spacing of 0.15 em, from LibreOffice and from Chromium.
- **Cause:** A run counted as spaced out only if all its gaps were open, and kerning closes some.
- **Fix:** A run with at least half of its gaps open is also read as one word.
- **Cost:** Single letters with narrow gaps, as in a formula, also match as one word.
- **Test:** `kerned.pdf` in `TestIrregularTextIsFoundOrListed`.
