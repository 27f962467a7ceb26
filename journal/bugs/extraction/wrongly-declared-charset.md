# Text in a wrongly declared charset was neither searched nor listed

- **Found:** A review of the manual.
- **Cause:** A declared charset was trusted whenever it could decode the bytes.
- **Fix:** A text is also read as if it declared none, if that reading is plausible. Latin-1 that is not spelled like a Western language is listed, and so is an encoded header word in UTF-8 under another label.
- **Cost:** Such a text appears twice in its row. Correct Latin-1 that mixes the letters of several languages can be listed.
- **Test:** `TestSearchesExtractedTextDirectlyAndThroughAGateway`, the mail samples.

## Two non-Western charsets
Every byte string in KOI8-R is also a text in Windows-1251. `findLikelierCharset` scores 512 bytes in 13 charsets by the frequent letters of eight scripts, and a clearly better reading becomes an
alternative. A header field has one reading, so it is listed, from 32 bytes on.

The weights were tuned and measured on the message catalogs of Debian in 12 languages. Of 33,415 mislabelled texts of four messages that decode without an error, 97.5% got their right reading.
Of 23,476 rightly labelled single messages, 146 got a wrong alternative and 1 would be listed as a subject; no text of four messages got either. A Latin script under a non-Latin label stays unnoticed.

- **Test:** `TestSearchesOrListsALegacyCharsetThatIsDeclaredAsAnother`, `TestRightlyDeclaredCharsetHasOneReading`
