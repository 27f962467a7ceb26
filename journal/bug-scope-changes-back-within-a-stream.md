# A scope that changed and changed back left an export complete

- **Found by:** an independent test of the operator's tools.
- **How it showed:** One reload removed a mailbox and another restored it. The export had 6,000 of 6,020 mails, and was complete.
- **Cause:** The command and the page compared the scopes only before and after their stream.
- **Fix:** The first checkpoint of each stream, and after each reload, states the scopes in which it reads. Both clients record them.
- **Cost:** One round trip to the gateways at those checkpoints.
- **Test:** `TestFirstCheckpointStatesTheScopesOfTheSourcesWithRemainingRows`, `TestScopeThatChangesBackWithinOneStreamMakesTheExportIncomplete`, `web/test/unit/export.test.js`.
