# The fleet kept more connections than `max_concurrency` after a restart or a reload

- **Found by:** an independent test of the fleet over real connectors.
- **How it showed:** PostgreSQL with `max_concurrency: 4` had 8 connections after the owner's restart and 11 after a reload, for about 2 s. With `CONNECTION LIMIT 4` on the role, pages failed with `rate_limited`.
- **Cause:** Permits bound requests, not connections. A former owner kept its idle pool while the new one opened its own, and so did the connector from before a reload.
- **Fix:** The pools of one database source in a process share the limit. Before its first connection, a node claims the pool from the other candidates (`fleet/pool_claim.go`). While two nodes need one, each keeps at most half and opens no warm connection.
- **Figures:** Three nodes were restarted and reloaded in turn under load. In samples about 0.7 s apart, PostgreSQL had up to 13 connections before the fix and 4 after it.
- **Option that lost:** Keeping no idle connection while two nodes read would cost a login for each request, for as long as their settings differ.
- **Cost:** For about 3 s after a change of the owner, a node has half of the connections. The first pages after a reload wait for a login.
- **What remains:** Three nodes with three different settings keep three halves. A paused node keeps its connections. A reload of one mail account is bounded by that account's 6 connections.
- **Test:** `TestSuccessorClosesItsPoolBeforeARestartedOwnerOpensOne`, `TestOwnersOfTheOldAndTheNewSettingsEachKeepHalfAPool` and `connpool/shared_test.go`.
