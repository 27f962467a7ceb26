# A gateway's scope could change unseen between two polls

- **Found by:** a reading of the code by the author of the earlier fix.
- **How it showed:** Searches reached a gateway with another prefix, and `/describe` reached the usual one. The export stated the usual scope.
- **Cause:** Replies to searches did not state their scope.
- **Fix:** An export asks each reply for its scopes, also through another node or gateway. A scope that the stream would not state otherwise goes into a
  repeated checkpoint before the rows, which released clients already record. The summary states a scope that was read.
- **Cost:** One sentence in each reply to an export. The messages between nodes have a new member. An older gateway states no scope, and is only polled.
- **Test:** `TestExportStatesAScopeThatAGatewayHadOnlyBetweenTwoPolls`, `TestExportStatesTheScopeOfEachReply`, `TestReplyScopesCrossTheHop`.
