# One slow query moved a source to a lagging replica

- **Found by:** an independent test of the fixes of the database connectors.
- **How it showed:** After one search had timed out on a healthy primary, the next ones had 100 of 300 rows with no sign, on PostgreSQL and MySQL. No release had the bug.
- **Cause:** [A request without a reply](host-that-hangs-on-queries.md) ejected its host, although a slow query looks like a host that hangs.
- **Fix:** Such a request only replaces the connections, and the next login decides. PostgreSQL prefers a later primary that has no subscription and no conflicting timeline.
  MySQL cannot tell a second primary from a replica without `read_only`, so it stays.
- **Cost:** A host that answers the login and hangs only on the table gives `timeout`, unless PostgreSQL has another primary. So does any host that hangs on queries with PostgreSQL's `target_session_attrs=any`.
- **Test:** `TestSlowQueryDoesNotMoveToAReplica` in both connectors.
