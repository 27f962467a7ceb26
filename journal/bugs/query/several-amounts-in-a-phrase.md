# A phrase with several amounts missed a text that groups only some

- **Found by:** an independent test of the fixes to queries.
- **How it showed:** `"invoice 47110 for 1250000.00 EUR"` missed `invoice 47110 for 1,250,000.00 EUR`.
- **Cause:** A phrase had at most four combinations of spellings, and an amount with zero cents has four by itself.
- **Fix:** It has up to eight, and always those that spell all its amounts alike. A phrase with more combinations also gets a pattern that chooses the spelling of each word separately.
  Such a query has grammar 4 and token format 5, so a stored token keeps its rows.
- **Cost:** Up to 13 predicates for such a phrase instead of five. The engine applies the pattern itself, and an earlier gateway refuses it.
- **Test:** `TestAmountsOfAPhraseAreGroupedIndependently`, `TestFourAmountsOfAPhraseAreGroupedIndependently`, `TestTokenKeepsAPhraseWithManyAmounts`
