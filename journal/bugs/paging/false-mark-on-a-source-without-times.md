# Rows of an unchanged source without times had `may_repeat`

- **Found by:** the recorded walks of the tester of the paging core; repeated on a node by an independent tester.
- **How it showed:** In `newest` with a start time, the only row of an unchanged REST source had the mark. That row had no time.
- **Cause:** [An earlier fix](leading-row-repeats-after-all-times-are-deleted.md) marks such rows if the stream stands at a time and no row has one.
  A start time or a turn puts every source at a time, also one that never had any.
- **Fix:** A source that still stands at the start time of `newest` is marked only if the walk has seen a row of it with a time.
- **Cost:** One Previous from the first page and one Next lead to that same state. Leading rows of the previous page come again unmarked if all times are
  deleted before the source is read again, as in `7bad3e9`. `TestLeadingRowIsMarkedAfterATurnAtTheStartTime` is expected to fail.
- **Tests:** `TestUnchangedSourceWithoutTimesIsUnmarkedAfterAStartTime`, `TestLeadingRowOfNewestIsMarkedAfterATurnAndTheDeletionOfAllTimes`.

## Still open
The false mark remains after a turn whose token does not [record the source](first-time-hides-rows-after-a-turn.md) as one without times. Requiring a seen
time after every turn was tried on an enumeration of short walks. It left about 300 more of them with an unmarked repeat, since a turn discards what the
walk has seen of a source. `TestUnchangedSourceWithoutTimesIsUnmarkedAfterAStartTimeAndATurn` is expected to fail.
