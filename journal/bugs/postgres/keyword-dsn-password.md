# A password with a space broke a keyword `dsn`

- **Found by:** an independent test of the operator's tools.
- **How it showed:** `password=${NAME}` made the file invalid.
- **Cause:** Only URLs were encoded.
- **Fix:** The value is quoted as libpq reads it.
- **Cost:** None.
- **Test:** `TestPasswordInAKeywordDSNIsQuoted`
