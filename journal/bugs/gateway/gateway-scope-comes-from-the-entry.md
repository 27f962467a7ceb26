# The scope behind a gateway came from the node's entry

- **Found by:** independent tests of the stores and of the operator's tools.
- **How it showed:** A mailbox was removed at a gateway during an export. The manifest was complete and stated the old scope.
- **Cause:** The node never asked the gateway, except in `fedsearch check`.
- **Fix:** `/v1/sources` and the end of an export ask `/describe`. If the gateway does not answer, they state the last known scope.
- **Cost:** One parallel round trip each. A silent gateway delays `/v1/sources` by up to 2 s, and the end of an export by `source_timeout`, at most 10 s.
- **Test:** `TestScopeIsThatOfTheGatewayAndNotOfItsEntry`.
