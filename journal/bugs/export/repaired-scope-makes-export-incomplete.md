# An export stayed incomplete after its changed source was repaired

- **Found by:** an independent test of the fixes to exports.
- **How it showed:** A changed `prefix` stopped an export. After the change was undone, or the source was restarted, the file had every row and the manifest had `complete: false`. By the code, so had one after a PostgreSQL source with row security moved to another host.
- **Cause:** Every scope at the start of a run counted, also if the run could not read the source, or the source was read again later. The pattern of an address missed the clause on row security.
- **Fix:** A run records no scope for a source that is exhausted or whose position is void. A restart moves the earlier scopes to `scopes_before_restart`, also in the web page.
- **Cost:** One request for a run that meets a new scope, and one for a restart in the web page.
- **Test:** `TestRevertedScopeCountsOnlyIfARunCouldReadIt`, `TestChangedScopeIsCompleteOnlyAfterARestart`, `web/test/unit/export.test.js`.
