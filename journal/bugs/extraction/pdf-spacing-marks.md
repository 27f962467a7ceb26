# Indic words of a PDF were split

- **Found by:** an independent test of files.
- **Symptom:** Hindi, Bengali and Tamil words were split after a spacing vowel sign.
- **Cause:** A mark joined the previous glyph without its width, which then counted as a gap.
- **Fix:** A mark, and each further glyph of an ActualText, extends the previous glyph.
- **Cost:** None.
- **Test:** `TestReadsWordsThatRealProgramsSplit`.
