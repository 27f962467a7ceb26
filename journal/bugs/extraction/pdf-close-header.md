# A header close to the text hid a phrase across a page break

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** Phrases were missed with LibreOffice's default header or footer.
- **Cause:** It was taken for a line of the paragraph.
- **Fix:** A block also ends where the line spacing grows by a quarter.
- **Cost:** More joined lines in the notes.
- **Test:** `close_header.pdf` in `TestIrregularTextIsFoundOrListed`.
