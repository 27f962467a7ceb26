# One term with an exponent hid the other floats of its field

- **Found by:** an independent test of fixes to connectors.
- **How it showed:** `value:1.25e+06 OR value:2500000` missed the second row. So did an account number in a list with a UUID that contains `1e-4`.
- **Cause:** Such a term chose the format of the whole field.
- **Fix:** Only the values that the term names keep their exponent.
- **Cost:** None.
- **Test:** `TestRealInAKeywordFieldIsFoundByItsDigits`
