# A page waited for a silent replica until its timeout

- **Found by:** the promise check, in 1 of 3 runs of its scenario of replicas on 8 cores that other work also used.
- **How it showed:** One replica of a site was cut off, a second after another fault had ended. A page named two healthy sources of that site with `timeout`.
- **Cause:** Probably this, which the run did not trace: a node asks another replica once a reply is late, and that delay is up to 16 times the spread of earlier replies. It had no bound, so on a busy site it could exceed `source_timeout`.
- **Fix:** The delay is at most half of the timeout. A replica that answers no request for that long now always costs a second request.
- **Test:** `TestUnevenRepliesLeaveTimeToAskAnotherReplica` shows the unbounded delay, not the failed page. The scenario then passed 9 of 9 runs on such cores.
