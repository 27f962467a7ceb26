# An inserted tie behind a gateway marked the whole run

- **Found by:** the promise check, with `-seed 9102 -changes 400 -rounds 3 -clients 60`.
- **How it showed:** In a time order, a row had `may_repeat` that no change of its ties explained. No row was lost.
- **Cause:** After an insertion before an anchor with fewer than 8 consumed ties, the gateway restarts the run and ends its marks at the anchor. The node took the repeated anchor for a cursor that leads back, and restarted the run again. It cannot bound its marks, because the ids of progress markers have no order.
- **Fix:** For a source of the class `ordered`, the node accepts a repeated tie that the gateway has marked.
- **Cost:** None. It saves a replay.
- **Test:** `TestInsertedTieBehindAGatewayMarksNoRowAfterTheAnchor`
