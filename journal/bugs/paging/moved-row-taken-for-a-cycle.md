# An edited row was taken for a cycle

- **Found by:** the engine's fuzzers, run without their allowances.
- **How it showed:** An edit moved consumed rows to the end of a source whose ids and times have no order. Every retry failed with `cursor_loop`.
- **Cause:** One of them had the greatest rank of its epoch (loop-guards.md). The source no longer changed, so a second read confirmed the loop.
- **Fix:** The reader reads up to 128 replies ahead. If the source ends, or sends as many rows as were consumed without a repeat, there is no cycle.
  The walk goes on, and its remaining rows have the mark. So it does if those replies decide nothing, unless the same row has come again before.
- **Small pages:** An independent test of this fix still got `cursor_loop` if a page ended in the reply with that row, but before it. The token
  already named the row, so its second occurrence counted as the third. A position names it only once it is consumed.
- **Cost:** Up to one lap or 128 replies before that guard refuses a page. A cycle of over 128 replies, which has already repeated rows, is refused
  up to two laps later. Those laps have the mark. A row with that rank that moves twice in such a source still counts as a cycle.
- **Test:** `TestConsumedRowsThatMoveToTheEndAreNoLoop`, `TestConsumedRowsThatMoveBeforeManyOthersAreNoLoop`, `TestCycleBeyondTheLookaheadIsRefused`,
  `TestPageThatEndsBeforeAMovedRowIsNoLoop`.
