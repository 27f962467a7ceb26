# A Windows path in a mail gave false matches

- **Found by:** an independent test of the fixes to extraction.
- **How it showed:** `c:\temp\trust` matched `rust`, and `CORP\tom` matched `om`. An Outlook mail with such a path matched `microsoft`. `NOT` lost these rows.
- **Cause:** Any `\n`, `\r` or `\t` had the whole body read as a file, with its metadata.
- **Fix:** Only lines with escapes, and their neighbors, are decoded. A path or an account is no escape.
- **Cost:** Outside JSON, `\n` on a line with a path is not decoded. `CORP\nancy`, `CORP\tom` and `docs\tax` have both readings.
- **Test:** The `.eml` samples of `TestFurtherReadingsLoseNoRowUnderNot`.
