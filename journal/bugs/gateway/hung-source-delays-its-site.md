# A hung source delayed pages that did not need it, through its site (partly open)

- **Found by:** an independent test of the gateways.
- **Symptom:** A complete page came after the whole `source_timeout` if another source of the site had to read on in a scan.
- **Cause:** The streams of a site read on in rounds, and each round waited for every stream of the request.
- **Fix:** In a time order, a round waits only for the streams whose lower bound lies within the span that it expects to read. That follows from the token and the earlier batches, so no clock decides a batch.
- **Cost:** In `BenchmarkSecondSiteRequests`, a later page of `newest` took 108 source requests instead of 110 without text pushdown and 13.7 instead of 13.6 with it, and as many second round trips.
- **Still open:** The page waits if the hung source's bound lies between its last row and the end of that span, and in the interleave, whose rounds have no bounds. A timeout for the round would make the batches, and so the tokens, depend on a source's speed.
- **Test:** `TestHungSourceWithMuchLaterRowsDelaysNoPageOfItsSite`, `TestHungSourceWhoseRowsFollowAPageCloselyDoesNotDelayIt`.
