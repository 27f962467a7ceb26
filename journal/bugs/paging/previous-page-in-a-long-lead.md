# Previous ended at a false first page among over 1,000 rows without a time

- **Found by:** an independent test of previous pages.
- **How it showed:** An unchanging REST source with `NULLS FIRST` in both orders gave an empty previous page, and none before it.
- **Cause:** The probe for rows that lead both orders looked for a time in only the first 1,000 rows.
- **Fix:** It then asks for a range, which omits the rows without a time.
- **Cost:** One request for each such probe.
- **Test:** `TestPreviousPageInsideOverAThousandRowsThatLeadBothOrders`.
