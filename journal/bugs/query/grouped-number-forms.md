# Numbers did not match across groupings

- **Found by:** an independent test of queries and connectors.
- **How it showed:** `"USD 1,250,000"` and `48'000` missed the ungrouped number.
- **Cause:** Only a term that was one number, in some groupings, got the other spelling.
- **Fix:** Every number of a phrase does. New searches use a third grammar, which their tokens name, so stored bookmarks keep their filters.
- **Cost:** Up to three spellings for such a phrase.
- **Test:** `TestAmountMatchesWithAnyGrouping`
