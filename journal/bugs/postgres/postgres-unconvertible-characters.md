# One character blocked a PostgreSQL table that is not in UTF-8

- **Found by:** the list of known bugs.
- **How it showed:** The byte 0x81 in a `WIN1252` database, or `\u20ac` in a `json` column of a `LATIN1` or `SQL_ASCII` one, failed every page that reached its row.
- **Cause:** The server fails a statement if it cannot convert a character.
- **Fix:** Statements mask such bytes and escapes, and the connector restores the escapes.
  A cursor must hold an id exactly, so such an id is U+FFFD and its bytes in hexadecimal. That is limited to `text`, `varchar` and `char`, whose order is tested.
  A regular expression cannot name the four-byte codes of `EUC_TW`, so a value that has one is masked character by character.
- **Cost:** One regular expression for each value and id in these databases.
- **Test:** `TestUndefinedByteBlocksNoRow`, `TestJSONEscapesAreReadInEveryEncoding`, `TestUndefinedMultibyteCharacterBlocksNoRow`, `TestUndefinedCharacterInAnIDOrOfFourBytesBlocksNoRow`, `TestIDsWithUndefinedCharactersKeepTheOrderOfTheirColumn`; `TestUndefinedCharacterInAnIDOfAnotherTypeBlocksNoRow` is expected to fail
