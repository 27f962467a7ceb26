# An explanation gave the number of matches in a forbidden source

- **Found by:** an independent test of the operator's tools and access control.
- **How it showed:** With a colleague's token and `drop_sources`, `rows_scanned` of the forbidden source was its number of matches so far.
- **Cause:** The check of grants passes over dropped sources, and the explanation read their state.
- **Fix:** The figure is zero for such a caller, also in an export's summary. A page's `row_offset` and total `rows_scanned` still include the rows that the token's earlier pages passed, so a search of two sources lets the caller subtract. The token does not keep the delivered rows of each source, so `row_offset` cannot be corrected.
- **Test:** `TestExplanationHasNoFigureOfAForbiddenSource`.
