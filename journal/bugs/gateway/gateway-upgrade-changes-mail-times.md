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

## What cannot hold

A gateway keeps no state, so its reply depends only on its file, its source and the request.

1. Let a node of 311a144 read up to a mail with a regular date, once through a gateway of 474762e and once through one of 311a144. Both write
   the same cursor, so the next requests are equal. A later mail that is dated in `CET` has another key under each, so the two walks need different replies.
   `TestStreamKeepsItsKeyRulesAcrossAnUpgrade` requires the rules of format 3 for the same bytes.
2. A node of dfc307c sends the request of a previous page without a cursor or a stream format in two histories: the walk began through an
   earlier gateway, or it began through a current one and its token had no room for stream formats (`token/fit.go`). The first needs the rules of
   format 3, and the second the current ones. A later node cannot tell them apart either: in both, the token has one bit that says "no stream formats".

Refusing these requests would void bookmarks of the documented order of upgrades.
