# Rows without a time were lost when an unread source lost all others

- **Found by:** the project's own review.
- **How it showed:** In `oldest`, after a start time or Previous, a source lost all its rows with a time. Those without one, which it sorts last, never came.
- **Cause:** Such a source answers as one whose rows count as the oldest. The token recorded the difference only after a probe, which is usually deferred.
  A first page could also be filled by rows at the start time before it read the source.
- **Fix:** A head with a time, which the token already holds, counts as that record, and a previous page token keeps it. The first page reads every source.
- **Cost:** A failed source refuses that first page even if the rows at the start time fill it. Most previous page tokens of `oldest` have the optional column, so their plan is compressed again.
  The rows come with `may_repeat`. For a full token see [its own entry](full-token-omits-its-tails.md).
- **Tests:** `TestRowsWithoutATimeOfAnUnreadSourceThatLosesAllOthers`, `TestRandomSourceThatLosesAllTimesKeepsItsTail`.
