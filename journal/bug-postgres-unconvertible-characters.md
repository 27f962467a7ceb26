# One character blocked a PostgreSQL table that is not in UTF-8

- **Found by:** the list of known bugs.
- **How it showed:** The byte 0x81 in a `WIN1252` database, or `\u20ac` in a `json` column of a `LATIN1` or `SQL_ASCII` one, failed every page that reached its row.
- **Cause:** The server fails a statement if it cannot convert a character.
- **Fix:** Statements mask such bytes and escapes, and the connector restores the escapes. It stays open for ids, which a cursor must hold exactly, and for the four-byte codes of `EUC_TW`, which a regular expression cannot name.
- **Cost:** One regular expression for each value in these databases.
- **Test:** `TestUndefinedByteBlocksNoRow`, `TestJSONEscapesAreReadInEveryEncoding`, `TestUndefinedMultibyteCharacterBlocksNoRow`; `TestUndefinedCharacterInAnIDOrOfFourBytesBlocksNoRow` is expected to fail
