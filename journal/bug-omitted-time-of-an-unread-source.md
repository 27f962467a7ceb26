# An unread source loses a row without a time after a start time

- **Found by:** a comparison of the manual's caveats and the list of known bugs with the known issues.
- **How it shows:** The first page after `start_time` consumes no row of a source. The rows before one without a time are then deleted, and that row never comes.
- **Cause:** It passes for a leading row, which precedes every start time. The anchor [delimits those rows](bug-omitted-time-joins-the-leading-rows.md), and an unread source has none.
- **Open:** No fix was tried.
- **Test:** `TestOmittedTimeOfAnUnreadSourceOutlivesAllEarlierTimes` is expected to fail.
