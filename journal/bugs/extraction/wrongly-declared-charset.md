# Text in a wrongly declared charset was neither searched nor listed

- **Found:** A review of the manual.
- **Cause:** A declared charset was trusted whenever it could decode the bytes.
- **Fix:** A text is also read as if it declared none, if that reading is plausible. Latin-1 that is not spelled like a Western language is listed, and so is an encoded header word in UTF-8 under another label.
- **Cost:** Such a text appears twice in its row. Correct Latin-1 that mixes the letters of several languages can be listed.
- **Test:** `TestSearchesExtractedTextDirectlyAndThroughAGateway`, the mail samples.

## Still open
Every byte string in KOI8-R is also a text in Windows-1251, with letters at the same codes. Only a model of each language could tell such charsets apart, and none was tried.
`TestSearchesOrListsALegacyCharsetThatIsDeclaredAsAnother` is expected to fail.
