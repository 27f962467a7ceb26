# A word before a colon was read as a drive

- **Found by:** an independent test of the fixes to text extraction.
- **How it showed:** `Descripción:\nsoborno` missed `soborno`.
- **Cause:** The word boundary before a drive letter knew only ASCII.
- **Fix:** It knows every Latin letter.
- **Cost:** None.
- **Test:** `TestFurtherReadingsHideNoMatch/accent_before_colon.eml`
