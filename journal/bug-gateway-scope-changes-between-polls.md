# A gateway's scope can change unseen between two polls

- **Found by:** a reading of the code by the author of the earlier fix.
- **How it showed:** Searches reached a gateway with another prefix, and `/describe` reached the usual one. The export stated the usual scope.
- **Cause:** Replies to searches do not state their scope.
- **Fix:** Open, not attempted. Each reply would have to carry its scope, also across the link between nodes.
- **Test:** `TestExportStatesAScopeThatAGatewayHadOnlyBetweenTwoPolls`, expected to fail.
