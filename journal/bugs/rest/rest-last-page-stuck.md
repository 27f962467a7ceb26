# A REST walk never passed its last page

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** With an undeclared quota of one request in 2 s, or a slow sort by time, every retry of the last page failed. dfc307c served it.
- **Cause:** A failure of the probe for a hidden result cap failed the reply, and a retry spent the quota on the reply again.
- **Fix:** After a timeout, a long `Retry-After` or a second failure, the list ends and the source is listed as unverified.
- **Cost:** A hidden cap of such a list is not noticed for one to two minutes, as it never was in dfc307c.
- **Test:** `TestListEndsUnverifiedIfItsProbesKeepFailing`, `TestListEndsUnverifiedIfItsProbesTimeOut`.
- **Same cause:** The test of a `pushdown` declaration could use up the quota of every retry of a first page. A retry omits it. Test: `TestPushdownCheckFitsInAnyQuota`.
