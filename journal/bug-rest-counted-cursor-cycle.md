# A REST cycle with empty replies and a total was never refused

- **Found:** An independent test of the paging core. 500 empty pages passed.
- **Cause:** The engine identifies an empty reply by its cursor, and a cursor that counts rows differs in each lap.
- **Fix:** The connector passes the empty replies of such a stream itself, and refuses a cycle among them.
- **Cost:** One reply may take up to 10,000 requests.
- **Test:** `TestCycleWithEmptyRepliesAndATotalIsRefused`.
