# A minus before a number in a field's parentheses was dropped

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** `subject:(invoice -4711)` returned the rows with 4711.
- **Cause:** The parser knows no field types, and read the minus as a sign.
- **Fix:** `Check` refuses the term of a new query unless a source declares the field as a number.
- **Cost:** A negative keyword in parentheses needs quotes.
- **Test:** `TestMinusBeforeANumberInAGroupRequiresANumberField`.
