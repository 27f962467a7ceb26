# Insertions restarted a long run of REST ties without end

- **Found:** An independent test of the fix for [moved ties](rest-moved-ties-in-a-long-run.md), by random walks on the binary. One walk repeated 4,069 rows in 600 pages.
- **Cause:** A row that is inserted before the position raises the count of its ties, as a move does, and each such page restarted the run. An API that gives only dates
  does that all day in the order `newest`.
- **Fix:** After three restarts of a run, a position that is still found is accepted. The source is unverified there.
- **Still open:** An unread tie that then moves before the position is lost. A count cannot tell it from an insertion.
- **Test:** `TestLongRunWithConstantInsertionsBeforeThePositionEnds`, and the expected failure `TestTieThatMovesBeforeThePositionAfterThreeRestartsIsDelivered`.
