# An amount with an affix did not match its other grouping

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** `US$1250000` missed `US$1,250,000`, and `15000-20000` missed `15,000-20,000`.
- **Cause:** Only whole space-separated words were tested for an amount.
- **Fix:** `Grammar4` also regroups the phrase with its amounts separated from their affixes.
- **Cost:** Such a query has more spellings, and needs token format 5.
- **Test:** `TestAmountWithAnAffixIsRegrouped`.
