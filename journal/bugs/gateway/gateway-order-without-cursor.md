# A gateway resumed a position without a cursor in another order

- **Found by:** an independent test of upgrades and reloads. The REST model had shown the changed order with seed 1630.
- **Symptom:** With 60 sources, the upgrade from 4153d1c lost 1,900 of 5,800 rows, and adding a pushdown lost 1,750.
- **Cause:** Only the cursor named the gateway's method, and a full token drops cursors. The gateway then took its best method of the
  day, with another order or other progress markers.
- **Fix:** The gateway reports a stream format that names its method and hashes its settings. The token keeps it without the cursor.
  For a position of an earlier format, the node asks for each method that a release could have selected, and takes the one that has the
  anchor nearest to its count. If the source has changed so that none has, it takes the method of the token's release. Still open: nodes of
  4153d1c and 311a144 send identical requests for an entry without `upstream`, so a new gateway cannot tell which gateway they began
  with. It assumes 4153d1c, which printed such entries. Refusing these requests would refuse every new search of those nodes too.
  Upgrading the nodes first avoids it.
- **Cost:** Up to 22 bits a source. The first resume of an earlier position without a cursor takes 4 more requests, and a further
  replay for each candidate if the gateway has several.
- **Test:** `TestReconfiguredSourceKeepsItsRowsOrIsRefused`, `TestPositionWithoutFormatAndCursorIsFoundInItsOwnOrder`,
  `TestFullTokensOfAnEarlierReleaseKeepTheirRows`, `TestRESTBookmarksOfAnEarlierReleaseKeepTheirRows`.

## What cannot hold

Take a node of 311a144 with an entry without `upstream`, and a seekable source. In one history it began a walk through a gateway of 4153d1c, in
the source's order. In the other it began through a gateway of 311a144, in the order of time. Once the token drops the cursor, the node asks
for the stream from its start and skips rows by itself. In both histories the upgraded gateway has the same file, source and request bytes, and
keeps no state, so it gives one order, which is wrong for one of them. The node is released and cannot send more. A refusal would also hit the
first request of each new search, which has the same bytes. `TestEarlierNodeGetsTheOrderOfTheGatewayThatPrintedItsEntry` requires the other order for that request.
