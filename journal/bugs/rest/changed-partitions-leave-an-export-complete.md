# An export stayed complete after its REST partitions changed

- **Found by:** an independent test of the operator's tools.
- **How it showed:** An export of the partitions `a,b,c` was interrupted, and resumed with `a,b`. It held 4,000 of the 6,000 rows of `c`. With `a,b,c,d,e` it held no row of `d`. Both manifests were complete.
- **Cause:** Another selection of partitions keeps every position, so only the scope can show it. The scope named the list only if `description` or the path had the variable, and never covered `partitions.list`.
- **Fix:** The scope has a hash of the listed names, unless it states them. With `*`, it has a hash of the entry's own `list.path`, `list.rows` and `list.query`, without credentials and page sizes. Other scopes keep their text.
- **Cost:** An export of such a source that continues across the upgrade is reported as incomplete, like [that of an IMAP gateway](../gateway/gateway-upgrade-rewords-an-imap-scope.md).
- **Test:** `TestScopeIdentifiesTheListedPartitions`, `TestScopeIdentifiesTheRequestThatDiscoversPartitions`.
