# The raw screen rejected mail with a hex dump

- **Found by:** an independent test of the fix for [undeclared encodings](undeclared-encodings-and-layouts.md).
- **How it showed:** A search of IMAP missed a word in a hex dump that was in HTML or started after offset 0, and in UTF-7 after `&#43;`. The same message was found as a file.
- **Cause:** The screen tested the raw bytes, and only a dump with a first line. The extraction tests the displayed text.
- **Fix:** One test of the raw bytes allows for tags and references. If it passes, the screen renders the part and calls the code of the extraction, which starts with the same test.
  A second test found that it still missed an encoding with a conditional comment, a `>` in an attribute, a soft hyphen or a zero-width space inside. The screen now renders such a part.
- **Cost:** HTML with one of those two characters is rendered. Otherwise none, since `FindTrigram` no longer tests a hit twice. In three alternating runs on a shared machine, `BenchmarkScreenRaw/plain` took 8.8 to 10.8 µs, 10.1 to 13.1 before,
  and 7.7 to 8.9 without these encodings.
- **Test:** `TestRawScreenFindsAnUndeclaredEncodingInTheDisplayedText`, `TestMayHaveUndeclaredEncodingAcceptsEachDecodedText`
