# Open: an inserted tie behind a gateway marks the whole run

- **Found by:** the promise check, with `-seed 9102 -changes 400 -rounds 3 -clients 60`.
- **How it showed:** In a time order, a row had `may_repeat` that no change of its ties explained. No row was lost. The logs do not list the changes, so the link to the case below is inferred.
- **Cause:** After an insertion before an anchor with fewer than 8 consumed ties, the gateway restarts the run and ends its marks at the anchor. The node then restarts the run again, with no bound, probably because the ids of progress markers are hashes and have no order. Two insertions in a row can do the same without a gateway; that case has no test.
- **Fix:** None tried.
- **Cost:** None.
- **Test:** `TestInsertedTieBehindAGatewayMarksNoRowAfterTheAnchor`, expected to fail
