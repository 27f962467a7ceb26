# A permitted term list or query was too large for a gateway

- **Found by:** independent tests of the gateways and of the limits.
- **Symptom:** A report of 2,000 terms, or 100 addresses with `sample:` over 60 accounts, failed with `invalid_response` and status 413.
- **Cause:** The node sent the filter bound to every field, and with `sample:` once for each source.
- **Fix:** A request holds the text of the query once. The gateway reserves the memory of the bound filters before it binds them.
- **Cost:** None.
- **Test:** `TestRequestHoldsALongQueryOnce`.
