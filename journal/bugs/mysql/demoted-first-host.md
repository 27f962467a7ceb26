# The first host was read after its demotion

- **Found by:** an independent test of the connectors on real servers.
- **How it showed:** After a switchover, searches and counts had 100 of 300 rows, with no sign.
- **Cause:** Only the later hosts were checked for `read_only`.
- **Fix:** Every host is checked, in each request. A list of replicas is still read once all of its hosts have answered with `read_only` and none was ever found writable.
- **Cost:** A read-only first host is no longer read beside a writable or an unreachable one, without `target_session_attrs=any`. A list of replicas costs a login at each host every 10 s,
  and a promotion among them is noticed within that time.
- **Test:** `TestDemotedFirstHostIsNotRead`, `TestReadOnlyLaterHostIsRefused`.
