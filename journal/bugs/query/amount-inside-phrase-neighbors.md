# An amount inside a phrase missed its grouped form

- **Found by:** an independent test of the fixes to queries and stores.
- **How it showed:** `"1250000.00 EUR"` missed `1,250,000.00 EUR`. So did `"USD 1250000/year"`, and a phrase with an invoice number before an amount.
- **Cause:** Zero cents were dropped, a unit hid the amount, and all numbers of a phrase were grouped alike.
- **Fix:** The phrase has up to four combinations of the spellings of its amounts. Further amounts are grouped as the last of those is.
- **Cost:** Up to five predicates for such a phrase instead of three.
- **Test:** `TestAmountInAPhraseKeepsItsNeighbors`
