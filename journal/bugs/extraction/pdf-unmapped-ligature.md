# A word with an unmapped ligature was not listed

- **Found by:** a review of the known bugs.
- **Symptom:** `information` was read as `informa5on` or `informa on`.
- **Cause:** A code that ToUnicode omits, or maps to private use, fell back to the base encoding. An unmapped glyph counted only beside
  a letter of the same font.
- **Fix:** Such a glyph beside a letter lists the file, as do the wrong mappings that some writers give a ligature. Still open: a glyph
  that is mapped to another ordinary letter. That file differs from a correct one only in the outline of the glyph, so a fix needs OCR.
- **Cost:** 30 of 269 LaTeX manuals are listed, against 27.
- **Test:** `TestListsAWordWithAnUnmappedLigature`. Expected to fail: `TestListsAFontWithAWrongButPlausibleMapping`.
