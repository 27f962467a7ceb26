# A block of consumed rows moves, and the successor is unknown

- **Found by:** the project's review of unordered positions.
- **Symptom:** 90 consumed rows moved past 20 unread ones, which were lost.
- **Cause:** a full reply had ended with the anchor, so the token had no successor. An anchor with 59 predecessors counted as shifted by an insertion.
- **Fix:** without a successor, the whole history is compared, up to 1,000 rows or 32 replies. The position moves back before the block, whose rows are marked.
- **Cost:** at such a position, an insertion of several rows within that history repeats the rows after it, marked.
- **Open:** a cursor that hides an offset leads into the block; only a full replay after every insertion would tell. A block that passes one row answers as one insertion does; moving back there failed `TestInsertionThreeRowsBeforeAnUnorderedPositionRepeatsNone`. Rows that move in several blocks can still hide others; keeping more rows during the replay did not help, and the cause is not traced. Taking the successor from the second cursor of the token did not fix the original case.
- **Test:** `TestRowsThatMoveFromTheEndOfAFullReplyHideNone`. Expected to fail: `TestRowsThatMoveAcrossAHiddenOffsetHideNone`, `TestRowsThatMovePastOneUnknownRowHideNone`, `TestRowsThatMoveInSeveralBlocksHideNone`.
