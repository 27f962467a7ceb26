# A reduced row lacked the target of an alias named `time`

- **Found by:** an independent test of the paging core.
- **How it showed:** Walks ended with 10 to 22 of 100 rows, and counts had no months, also on PostgreSQL.
- **Cause:** Connectors kept the member `time` in a reduced row, but the alias is applied outside them, and needs its target.
- **Fix:** The overlay names the target in `PageRequest.RetainedFields`, which the native, PostgreSQL, OpenSearch, REST and gateway connectors keep.
- **Cost:** One more member in reduced rows.
- **Test:** `TestProjectionRequestsTheTargetOfATimeAlias`, `TestSelectFieldsKeepsRetainedFields`
