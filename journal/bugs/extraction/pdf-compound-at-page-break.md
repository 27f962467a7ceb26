# A soft hyphen hid a compound beside a page break of a PDF

- **Found by:** an independent test of text extraction.
- **How it showed:** Of 700 PDFs from Chromium, some with soft hyphens lost phrases that 7bad3e9 found: 22 of three words, among a million.
- **Cause:** The lines that extend a page join marked their final hyphens like soft hyphens, so both were kept or both removed.
- **Fix:** Final hyphens have their own marker. No phrase of 1, 2, 3, 5 or 8 words that 7bad3e9 finds in those files is lost.
- **Cost:** None measured.
- **Test:** `TestJoinsACompoundAfterASoftHyphenAtAPageBreak`.
