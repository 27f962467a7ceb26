# A large table of flags was a possible match of every term

- **Found by:** an independent test of the fix for [wrapped cells](undeclared-encodings-and-layouts.md).
- **How it showed:** A file of 100,000 lines such as `Y|N| |Y` was returned by every search.
- **Cause:** Each cell was full, so each could continue below, and the alternatives exceeded their limit.
- **Fix:** A cell that is under five characters wide does not continue.
- **Test:** `TestOrdinaryTablesQuotesAndSumsHaveNoAlternatives`
