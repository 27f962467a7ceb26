# A gateway's upgrade changed the times of a walk

An independent test of the IMAP fixes upgraded a gateway during walks in a time order. Of 48 messages with mixed Date forms, a node of `474762e`
delivered 38, and a current node 40.

- **Cause:** the new gateway applied the rules of format 3 for every node that names none. And it applied the rules that a current node names
  to a cursor of an earlier gateway, which had ignored them.
- **Fix:** a node of format 1 is recognized by its request. A cursor of an earlier gateway selects the rules of format 3, and so do its successors and its stream format.
- **Test:** `TestStreamKeepsItsKeyRulesAcrossAnUpgrade`.

Two cases stay open, in which the request does not say which rules were applied. Gateways of all earlier releases wrote the same layout, so a walk of a later
node through `474762e` changes its times (`TestCursorOfFirstGatewayKeepsItsKeyRulesUnderALaterNode`). A previous-page token that a current node wrote
through an earlier gateway has neither a cursor nor a stream format, so it gets the current rules (`TestRequestWithoutCursorOrFormatKeepsTheKeyRulesOfAnEarlierGateway`).
