# A pushdown that was added at a gateway made open searches lose rows

- **Found by:** an independent test of the gateways.
- **Symptom:** After a field gained `pushdown`, or an IMAP source `server_search`, a walk returned 175 of 300 rows on complete pages. A change of `participants` or of a type changed rows too.
- **Cause:** The filter travelled as JSON, which does not say whether a predicate is lenient. The gateway derived that from its current file.
- **Fix:** A request holds the query and the pinned fields, and the gateway [binds them as the node does](../../decisions/pinned-query.md).
- **Cost:** A new site protocol. A gateway parses the query once for each request.
- **Test:** `TestChangeOfASettingKeepsTheRowsOrIsRefused`, `TestEveryRouteGivesTheSameAnswers`, `TestEntryWithoutADescriptionKeepsItsRowsOrIsRefused`.
