# The laps of a cycle passed for insertions

- **Found by:** new seeds of the random tests of the engine.
- **How it showed:** An unordered source whose cursors lead back at some limits started again with `may_repeat`, also after its repair. Another got `cursor_expired` instead of `cursor_loop`.
- **Cause:** A search that has gone round a cycle finds the anchor too late, as it does after insertions. In the other case, each search found the position and the next read missed it, until the merge's bound on searches refused the source.
- **Fix:** Before such a restart, a search that an earlier page began is made again, and the following replies are checked for a cycle. So are those of a window that misses a found position twice.
- **Cost:** A restart of an unordered source with opaque cursors reads up to 32 further replies, and repeats a search of up to 256 replies that spanned pages.
- **Test:** The seeds 9000206 and 9001767 of `TestRandomCycleBeyondTheHistoryRepeatsNoRow`, and 9009981 of `TestRandomLongCycleBeforeThePositionRepeatsNoRow`.
