# A PostgreSQL migration ended a search as complete

- **Found by:** an independent test of recorded histories over real servers.
- **How it showed:** With `default_transaction_isolation` at `repeatable read` or `serializable`, a request during `ALTER TABLE` gave no rows and `stop_reason: end`.
- **Cause:** The first statement fixed the snapshot before the page waited for the lock. A rewritten table is empty to an older snapshot.
- **Fix:** Every request runs at `read committed`.
- **Cost:** One more statement in the same round trip.
- **Test:** `TestRequestThatWaitsForATableRewriteKeepsItsRows`
