# A standby that could never catch up was read, and so was a former primary

- **Found by:** an independent test of the connectors on real servers.
- **How it showed:** A standby that had diverged, or whose log was recycled, gave 100 of 300 rows with no sign. So did a former primary that had restarted as a primary.
- **Cause:** Any WAL receiver counted as a working link, and the first host that passed was taken.
- **Fix:** A primary is preferred to every standby, and is compared with the timelines of the later hosts after its restart and at most once a minute. A standby's receiver must be the same process for
  a second, must have reached the position of the replay, and must be `streaming` if the user may see that.
- **Cost:** A `dsn` that lists a standby first now reads the primary, unless it has `target_session_attrs`. The first login at a standby waits a second. A login that compares the timelines also logs in at the later hosts,
  and waits for the timeout of a silent one.
- **Test:** `TestHostsOfAnEarlierTimelineAreNotRead`, `TestStandbyWhoseLogWasRecycledIsRefused`.
