# One edit failed the export of an unordered source with `cursor_loop`

- **Found by:** the tester of the paging core, in recorded exports of 60 changing sources.
- **How it showed:** A source lists its rows in the order of modification, with cursors that hold a key. An edit moved a row that the export had just read to
  the end. The export failed with `cursor_loop`, and said that rows might have repeated. A retry worked.
- **Cause:** A row among the last 1,024 that came again counted as a certain cycle. The second reads before `cursor_loop` cover only the last replies, which had not changed.
- **Fix:** The reader first reads those recent rows again. A row that no longer precedes the anchor has moved, and comes with `may_repeat`. It must have followed a row
  that the second read still has, because deletions shift rows out of a cursor that hides an offset.
- **Cost:** A real loop is reported up to 32 replies later. If the row was read over 32 replies ago and is still among the last 1,024, the request fails as before. So it does if the moved rows need a replay, which would lose their marks.
- **Test:** `TestEditThatMovesRecentRowsAheadFailsNoExport`.
