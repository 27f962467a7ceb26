# The fleet keeps more connections than `max_concurrency` after a change of the owner

- **Found by:** an independent test of the fleet over real connectors.
- **How it shows:** PostgreSQL with `max_concurrency: 4` had 8 connections after the owner's restart and 11 after a reload, for about 2 s. With `CONNECTION LIMIT 4` on the role, pages failed with `rate_limited`.
- **Cause:** Permits bound requests, not connections. A former owner keeps its idle pool for `exclusiveLingerDuration` while the new owner opens its own. The test covers the restart.
- **Fix:** Open, with no attempt yet.
- **Test:** `TestSuccessorClosesItsPoolBeforeARestartedOwnerOpensOne`, which is expected to fail.
