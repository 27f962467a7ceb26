# REST `time` paging repeated rows or stalled at unreadable times

- **Found:** An independent test of the paging core. A run of 150 such rows gave 14,500 unmarked repeats, and a single one came twice.
- **Cause:** Such a row takes the time of the row before it. Once a cursor had moved past that time, the row led the next reply and took the
  new time. A seeded test also showed that it was lost when the row before it was deleted.
- **Fix:** Only a row with a stated time moves the bound of a request. The cursors of a run name the unreadable rows just before it as
  consumed. Such a row counts as consumed only if a consumed row follows it; in doubt the run is delivered again with `may_repeat`.
- **Cost:** A reply that starts with such rows reads on to the first stated time.
- **Test:** `TestRandomUnreadableTimesGiveEachRowOnce`, `TestRandomDeletionsAmongUnreadableTimesSkipNoRow`,
  `TestEnginePagesByTimeThroughUnreadableTimes`.

## Reordered ties

If the API also reorders ties, a consumed row of that kind can follow the anchor, or lie inside the next run. It came again without a mark. A cursor that has seen
this marks all such rows until a run has a single row. It stores that as the membership of a fictitious row in its set of ties, so its length and
its meaning for earlier releases stay the same. `TestReorderedTiesWithUnreadableTimesMarkEachRepeat` and `TestReorderedTiesWithUnreadableTimesLoseNoRow` check it.
