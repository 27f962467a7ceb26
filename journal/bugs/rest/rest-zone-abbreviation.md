# REST read `PST` by the zone of the node

- **Found:** An independent test of the presets. One token gave a row on one node and none on another.
- **Cause:** `time.Parse` knows the abbreviations of the local zone, and gives all others, and `GMT+3`, the offset 0.
- **Fix:** Layouts are parsed in UTC. An abbreviation other than UTC or GMT without an offset makes the time unreadable, since several zones
  share one.
- **Cost:** Such a row is a result of every time comparison that is not pushed.
- **Test:** `TestTimesAreReadExactlyOrKeptAsUnreadable`.
