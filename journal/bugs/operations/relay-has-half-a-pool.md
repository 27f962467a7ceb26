# The relay of an owner that could not reach its database had half of the connections

- **Found by:** an independent test of the fleet.
- **How it showed:** PostgreSQL with `max_concurrency: 4` got 70% of what four connections serve, and its owner was cut off from it. The relay had two connections for as long as the fault lasted, and 26 of 175 pages failed with `rate_limited`. 62fbb870 failed none.
- **Cause:** An owner always [claimed its part of the pool](former-owner-keeps-its-pool.md), also while all its requests went through another node.
- **Fix:** A node whose path has failed needs no pool unless it has requests in flight. All 175 pages were then served, at the usual latency.
- **Cost:** The owner's probe of its path can hold one connection beside the relay's whole pool. The owner keeps that connection, since a slow login would otherwise fail every probe.
- **Test:** `TestRelayKeepsAWholePoolWhileTheOwnerCannotReachTheSource`.
