# A list of Windows directories was read as continued lines

- **Found by:** an independent test of the fixes to extraction.
- **How it showed:** A copy log of 7 MB was listed as `too large`, and words of adjacent lines were joined.
- **Cause:** Each final backslash continued its line, which tripled the text.
- **Fix:** A line with a Windows path is not continued.
- **Cost:** None.
- **Test:** `directories.txt` in `TestFurtherReadingsLoseNoRowUnderNot`.
