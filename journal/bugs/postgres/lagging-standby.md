# A failover to a lagging standby omitted rows

- **Found by:** a reading of the manual's known issues.
- **How it showed:** With several hosts in `dsn`, a new connection took any host that accepted it, and its rows passed for complete.
- **Cause:** Nothing asked whether a host is current.
- **Fix:** With several hosts and no `target_session_attrs`, the login and every request check a standby, in the same round trip. It must have a WAL receiver, and replay within 0.2 s what it has
  received. On MySQL that state needs a privilege, so a host after the first must not have `read_only`. Neither sees a slow or silently broken link to the primary.
  A review then found that a current standby was refused during any open transaction, since the primary sends whole pages and so half a record. Less than 8 pages before the end of a page
  now count as replayed, unless the replay is paused or delayed. The state of the replay itself needs a privilege, so a conflict that holds up only those pages is not seen.
- **Cost:** While the primary is down and no standby is promoted, the source is refused. A PostgreSQL login to one of several hosts takes one more round trip.
- **Test:** `TestStandbyThatLagsIsRefused`, `TestStandbyWithAnIncompleteRecordIsRead`, `TestReadOnlyLaterHostIsRefused`.
