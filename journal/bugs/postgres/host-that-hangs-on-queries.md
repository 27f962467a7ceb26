# A host that accepted logins and hung on queries was not passed over

- **Found by:** a reading of the design for gray failures.
- **How it showed:** Every request timed out at the first host, although the second was healthy.
- **Cause:** Only a login that timed out ejected a host.
- **Fix:** On PostgreSQL and MySQL, a request that receives no byte for `source_timeout` ejects its host too, and the pool replaces its connections.
- **Cost:** With several hosts, one slow query replaces the idle connections, and can move them to a current standby.
- **Test:** `TestHostThatAcceptsLoginsAndAnswersNoQueryIsPassedOver`.
