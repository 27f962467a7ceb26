# REST `time` paging repeated rows or stalled at unreadable times

- **Found:** An independent test of the paging core. A run of 150 such rows gave 14,500 unmarked repeats, and a single one came twice.
- **Cause:** Such a row takes the time of the row before it. Once a cursor had moved past that time, the row led the next reply and took the
  new time. A seeded test also showed that it was lost when the row before it was deleted.
- **Fix:** Only a row with a stated time moves the bound of a request. The cursors of a run name the unreadable rows just before it as
  consumed. Such a row counts as consumed only if a consumed row follows it; in doubt the run is delivered again with `may_repeat`.
- **Cost:** A reply that starts with such rows reads on to the first stated time.
- **Test:** `TestRandomUnreadableTimesGiveEachRowOnce`, `TestRandomDeletionsAmongUnreadableTimesSkipNoRow`,
  `TestEnginePagesByTimeThroughUnreadableTimes`.

## Still open
If the API also reorders ties, such a row can end one run in a reply and lie inside the next run in the following reply. It then comes twice without a mark. A cursor
cannot tell that row from one that it has never covered, and so counts both as unread. Restarting the run in that case was tried, and lost rows in 3 of 1,000 walks.
`TestReorderedTiesWithUnreadableTimesMarkEachRepeat` is expected to fail, and `TestReorderedTiesWithUnreadableTimesLoseNoRow` passes.
