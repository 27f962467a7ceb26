# Rows without a time repeat or are lost if a change of their source's times is undone (open)

- **Found by:** an independent tester of the paging core, in recorded and random walks; reduced and repeated on a node by another. `7bad3e9` gives the same pages.
- **How it showed:** Each case has a REST source with one row without a time, and passes without its second change.
  1. In `oldest` the source loses its only time, a previous page shows the other row at the start, and a time arrives. The row comes again at the end, unmarked.
  2. In `newest` the source gains its first time, a previous page shows the other row at the start, and the time is deleted. The result is the same.
  3. In `newest` after Previous, a source that sorts such rows first in both orders gains its first time. A page reads it, and it is deleted. The other row never comes.
- **Cause:** In the first two, the turn after the previous page keeps no record that this page held the row, and the source looks as it did at the start of the walk.
  The third was not traced. The check for [rows that have come to lead the source](first-time-hides-rows-after-a-turn.md) needs a row with a time, and none is left.
- **Fix:** None was tried. Marking such rows after every turn would mark those of unchanged sources.
- **Tests:** `TestRowWithoutATimeIsMarkedAfterItsSourceLosesAndRegainsItsTimes`, `TestRowWithoutATimeIsMarkedAfterItsSourceGainsAndLosesATime` and
  `TestTurnKeepsTheRowsOfASourceThatGainsAndLosesATime` are expected to fail.
