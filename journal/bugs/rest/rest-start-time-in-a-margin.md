# A start time beside a wide `time_margin` was refused after 1,000 empty pages

- **Found:** An independent test of the reader of one source.
- **Cause:** The engine passed the rows of the margin one reply at a time, and the connector read the margin from its start for each of their cursors.
- **Fix:** The connector starts at the engine's range, and passes a margin of several replies by a binary search over offsets. With `orders_ties_by_id` the
  engine keeps the offset: that case took 39 requests instead of 12,000.
- **Test:** `TestStartTimePassesAWideMargin`.

A test of a margin beside a result cap found two refusals of a healthy source. The connector asked for the page after a declared cap, and the engine followed the offsets of an
earlier range into the cap although a new range could start later (`TestTimePagingPassesAResultCapBesideLongRunsAndAMargin`).
