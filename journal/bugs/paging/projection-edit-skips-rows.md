# An edit between the two requests of a projection skipped unchanged rows

- **Found by:** an independent test of the paging core.
- **How it showed:** Up to 500 of 545 unchanged matches were lost on complete pages.
- **Cause:** The whole row replaced the scanned one although its time had changed, so the position jumped to the new time.
- **Fix:** The position fields of both are compared. If they differ, the reply is requested again without projection.
- **Cost:** One more request, only after such an edit.
- **Test:** `TestProjectionYieldsNoRowThatMovedBetweenItsRequests`
