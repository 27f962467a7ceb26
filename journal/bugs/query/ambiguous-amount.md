# An ambiguous amount was compared by one reading

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** `value>1000` missed the texts `€1.250` and `5 MIO`.
- **Cause:** The point was always a decimal point, and any three capital letters were a currency.
- **Fix:** Such an amount is unreadable, so it satisfies a comparison and its negation, and is marked.
- **Cost:** `$3.459` and `12 PCS` are possible matches too. A stored search can gain these rows, and loses none.
- **Test:** `TestAmbiguousAmountIsAPossibleMatch`, `TestAmbiguousAmountSatisfiesAComparisonAndItsNegation`
