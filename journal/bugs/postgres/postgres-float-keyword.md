# A PostgreSQL float in a keyword was not found by its digits

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** `value:1250000` missed the `real` 1250000, and a 16-digit account number in a `float8` was missed alike.
- **Cause:** The server writes such a value with an exponent.
- **Fix:** It is written in digits, unless the query has an exponent on that field, so a stored search for that spelling keeps its rows.
- **Cost:** One more expression for each such value. An index on the text of the column no longer serves it.
- **Test:** `TestRealInAKeywordFieldIsFoundByItsDigits`
