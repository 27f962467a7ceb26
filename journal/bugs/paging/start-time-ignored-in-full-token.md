# `start_time` delivered earlier rows in a full token

- **Found by:** an independent test of the paging core.
- **How it showed:** With 60 sources and 200 addresses, all 50 rows preceded the start time.
- **Cause:** To save space, the plan read seekable sources without a key. The start time checked only the configuration.
- **Fix:** The first page is refused with `token_budget_exceeded` if a source has lost its key.
- **Cost:** Such a search needs a shorter query, or a bound on the time in the query.
- **Test:** `TestStartTimeHoldsOrIsRefusedInAFullToken`
