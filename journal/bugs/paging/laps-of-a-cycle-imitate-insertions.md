# The laps of a cycle passed for insertions

- **Found by:** new seeds of the random tests of the engine.
- **How it showed:** An unordered source whose cursors lead back at some limits started again with `may_repeat`, also after its repair. Another got `cursor_expired` instead of `cursor_loop`.
  A repaired one stayed refused with `source_changed`, and one search read on until the node had no memory.
- **Cause:** A search that has gone round a cycle finds the anchor too late, as it does after insertions. In the other case, each search found the position and the next read missed it, until the merge's bound on searches refused the source.
  The laps also made a stored search too long to be made again, and a search whose cursor never advanced counted no reply.
- **Fix:** Before such a restart, a search that an earlier page began is made again, and the following replies are checked for a cycle. So are those of a window that misses a found position twice, or holds a row twice.
- **Cost:** A restart of an unordered source with opaque cursors reads up to 32 further replies, and repeats a search that spanned pages if the position is within 256 replies. So does a refusal.
- **Open:** A cursor from a cycle can lie before more empty replies than a page reads. Each page then passes them again, also after the repair. `TestCursorFromACycleOfManyEmptyRepliesContinuesAfterARepair` is expected to fail.
- **Test:** The seed 9017338 of `TestRandomCycleRepeatsNoRow`, 9000206, 9001767, 9002345 and 9003273 of `TestRandomCycleBeyondTheHistoryRepeatsNoRow`, and 9009981 of `TestRandomLongCycleBeforeThePositionRepeatsNoRow`.
