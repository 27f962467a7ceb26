# A host that accepted logins and hung on queries was not passed over

- **Found by:** a reading of the design for gray failures.
- **How it showed:** Every request timed out at the first host, although the second was healthy.
- **Cause:** Only a login that timed out ejected a host.
- **Fix:** On PostgreSQL and MySQL, a request that receives no byte for `source_timeout` makes the pool replace its connections. A host that does not answer the query of the login is then ejected.
  PostgreSQL also prefers a later primary, but [never a replica](slow-query-moves-to-a-replica.md).
- **Cost:** With several hosts, one slow query replaces the idle connections.
- **Test:** `TestHostThatAcceptsLoginsAndAnswersNoQueryIsPassedOver`.
