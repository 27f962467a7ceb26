# Three irregular PostgreSQL values are missed or block a page

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** A keyword missed the `real` 1250000. `value>1000` missed the texts `€1.250` and `5 MIO`. A `date` after the year 294276 failed the page.
- **Cause:** The server writes such a `real` with an exponent, the texts are read as 1.25 and 5, and the date is cast to a timestamp.
- **Fix:** Open; none was tried.
- **Test:** `TestRealInAKeywordFieldIsFoundByItsDigits`, `TestAmbiguousAmountIsAPossibleMatch` and `TestDateBeyondTheTimestampRangeBlocksNoRow` are expected to fail.
