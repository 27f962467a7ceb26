# A scope that changed and changed back left an export complete

- **Found by:** an independent test of the operator's tools.
- **How it showed:** One reload removed a mailbox and another restored it. The export had 6,000 of 6,020 mails, and was complete.
- **Cause:** The command and the page compared the scopes only before and after their stream.
- **Fix:** The first checkpoint of each stream, and after each reload, states the scopes in which it reads. Both clients record them.
  Gateways are asked again at checkpoints that are 5 s apart, so a change that is undone between two of those goes unnoticed.
- **Cost:** One round trip to the gateways at those checkpoints.
- **Test:** `TestExportStatesEachScopeOfAGatewayWithinOneStream`, `TestFirstCheckpointStatesTheScopesOfTheSourcesWithRemainingRows`, `TestScopeThatChangesBackWithinOneStreamMakesTheExportIncomplete`, `web/test/unit/export.test.js`.
