# Pages timed out behind the owner's first scan on a slow link

- **Found by:** the scheduler's model; its tests had left the case out.
- **Symptom:** At 5 Mbit/s, pages that another node read directly failed with `timeout` behind the first window of 4 MiB.
- **Cause:** Only replies to the same node excused a request's silence.
- **Fix:** At the timeout, a node asks the owner when a reply to an earlier request last arrived, and counts the silence from then.
- **Cost:** One round trip between nodes for each request that times out.
- **Test:** `TestPagesOfAnotherNodeDoNotTimeOutBehindTheFirstScanOnASlowLink`, `TestNodeLearnsOfDeliveriesToTheOwner`.
