# A result cap inside a run of ties ended a REST walk

- **Found:** An independent test of the paging core. A walk had 1,100 of 2,000 rows, although the total was exact.
- **Cause:** Only offsets and page numbers compared an empty last reply with the total.
- **Fix:** Every request with an offset does, and the page is refused. No query can reach those rows.
- **Test:** `TestResultCapAmongTiesIsRefused`.
