# Unfinished logins made the server block the address of the node

- **Found by:** an independent test of the connectors on real servers.
- **How it showed:** After a pause of the server of 100 s, or as long with an unverifiable certificate, every client from that address got error 1129.
- **Cause:** MySQL counts each unfinished handshake against `max_connect_errors`, and only rejected credentials delayed the next login.
- **Fix:** The sources of a process run at most 24 handshakes at once at one server. After 8 unfinished ones, the interval is a quarter of the fault's duration, since any fixed interval
  reaches the limit in the end. The last abandoned handshake continues, so a server that resumes is used at once. Error 1129 has a message.
- **Cost:** After a fault of TLS, or behind a proxy that never closes a dead connection, the source returns up to a quarter of the fault's duration late. Processes that share an address count separately.
- **Test:** `TestFailedHandshakesStayBelowTheLimitOfTheServer`, `TestPausedServerStaysBelowItsLimitAndIsUsedAtItsFirstReply`, `TestOnlyFailuresThatTheServerCountsDelayTheNextHandshake`.
