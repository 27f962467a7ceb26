# Silent peers made pages name a healthy source

- **Found by:** an independent test of the limit fixes on a cluster of processes.
- **How it showed:** With three of four nodes paused, 8 of 40 pages at half the declared rate failed with `rate_limited`.
- **Cause:** Only a reduced `max_concurrency` counted as the fleet's fault, and not a reduced `requests_per_second`.
- **Fix:** While silent nodes reduce a rate that would have served the waiting requests in time, a timeout gives 503 `overloaded`, which names no source.
- **Cost:** None. The fraction of a silent node stays unused.
- **Test:** `TestRateThatASilentPeerReducesNamesNoSource`.
