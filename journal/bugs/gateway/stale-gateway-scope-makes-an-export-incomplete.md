# The scope of an outdated entry made an export incomplete

- **Found by:** a reading of the code by the author of the earlier fix.
- **How it showed:** An export was resumed while its gateway was down, on a node with an outdated entry. It later had every row, but its manifest said that the scope had changed.
- **Cause:** Clients could not tell the entry's scope from one that the gateway had stated.
- **Fix:** `/v1/sources` marks such a scope with `scope_stale`, and so does the summary for a source that the stream could not read. Both clients leave it out. Checkpoints state the last known scope of each source that has not failed, so a changed entry still counts where a proxy blocks `/describe`.
- **Cost:** One optional member in two replies. An outdated entry still counts if the stream cannot rule out that it read the source.
- **Test:** `TestStaleScopeOfAnUnreachableGatewayIsNoChange`, `TestExportMarksTheScopeOfAnEntryAsStaleUnlessItReadTheSource`, `web/test/unit/export.test.js`.
