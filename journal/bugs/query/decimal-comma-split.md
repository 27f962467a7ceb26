# A decimal comma split a term into a list

- **Found by:** an independent test of the fixes to queries and stores.
- **How it showed:** `-text:12,50` and `-text:0,001` excluded every row with the word `12` or `0`.
- **Cause:** The third grammar split each value that was not an amount of 4 to 12 digits.
- **Fix:** A value that is one number stays whole. One such as `12,50`, which can be a list as well, is refused for a text field.
- **Cost:** `text:12,50` needs quotes.
- **Test:** `TestCommaInsideANumberSeparatesNothing`, `TestAmbiguousNumberIsRefusedByFieldType`
