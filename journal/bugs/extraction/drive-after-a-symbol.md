# A path after a symbol was read as escapes

- **Found by:** an independent test of the fixes to text extraction.
- **How it showed:** A mail with a warning sign directly before `c:\temp\trust` matched `rust`, so `NOT rust` omitted it.
- **Cause:** A drive must not follow a letter or an accent, and every combining mark counted as an accent, also the variation selector of an emoji.
- **Fix:** Only U+0300 to U+036F count. They hold the accents of decomposed Latin letters.
- **Cost:** None.
- **Test:** `TestFurtherReadingsLoseNoRowUnderNot/mark_before_drive.eml`, `TestFurtherReadingsHideNoMatch/decomposed_accent_before_colon.eml`
