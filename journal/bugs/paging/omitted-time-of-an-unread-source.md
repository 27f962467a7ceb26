# An unread source loses a row without a time after a start time

- **Found by:** a comparison of the manual's caveats and the list of known bugs with the known issues.
- **How it shows:** The first page after `start_time` consumes no row of a source. The rows before one without a time are then deleted, and that row never comes.
- **Cause:** It passes for a leading row, which precedes every start time. The anchor [delimits those rows](omitted-time-joins-the-leading-rows.md), and an unread source has none.
- **Fix:** The token holds the rounded time of that source's next row. If its first time is now later, the rows that precede it in its range are delivered, with `may_repeat`.
- **Cost:** After such a deletion, rows that did lead the source come too if its ranges return them. If they fill a reply, up to 1,000 rows are read again to find the first time.
- **Open:** The first time stays within the rounding, or the token has none, as directly after Previous; a gateway does not receive it. These need an anchor for each unread source, which the token has no field for.
- **Tests:** `TestOmittedTimeOfAnUnreadSourceOutlivesAllEarlierTimes`, `TestRandomOmittedTimesOfAnUnreadSource`. `TestOmittedTimeOfAnUnreadSourceOutlivesItsEarlierTies` is expected to fail.
