# A year in a Windows path was read as an octal escape

- **Found by:** an independent test of the fixes to extraction.
- **How it showed:** `2024` missed `S:\Audit\2024` in the metadata of a web page.
- **Cause:** Any `\200` to `\377` was decoded.
- **Fix:** Octal escapes are decoded only if they form a character of UTF-8.
- **Cost:** Octal Latin-1 is not decoded.
- **Test:** `year_in_path.html` and `octal.html` in `TestFurtherReadingsHideNoMatch`.
