# A block of consumed rows moves, and the successor is unknown

- **Found by:** the project's review of unordered positions.
- **Symptom:** 90 consumed rows moved past 20 unread ones, which were lost.
- **Cause:** a full reply had ended with the anchor, so the token had no successor. An anchor with 59 predecessors counted as shifted by an insertion.
- **Fix:** without a successor, the whole history is compared, up to 1,000 rows or 32 replies. The position moves back before the block, whose rows are marked.
- **Several blocks:** the replay settled on the first moved block before it saw the anchor, or had dropped the rows before that block. It rejects a shifted run once the anchor is known to have moved, and keeps the rows from the expected start of the history.
- **Cost:** at such a position, an insertion of several rows within that history repeats the rows after it, marked.
- **Open:** a cursor that hides an offset leads into the block; only a full replay after every insertion would tell. A block that passes one row answers as one insertion does; moving back there failed `TestInsertionThreeRowsBeforeAnUnorderedPositionRepeatsNone`. Taking the successor from the second cursor of the token did not fix the original case.
- **Why the rest stays open:** one history is `A B U`, and then `A U B`. The other is `A B V`, and then `A U B`, where `U` was inserted and `V` deleted; any later rows are the same. If the last reply ended with `B`, both give the same token and answer every later request alike. `U` must come in the first, and is behind the position in the second. Delivering it in both repeats the source from every insertion on. Reading the successor first takes a second round trip for each page that ends with a full reply.
- **Test:** `TestRowsThatMoveFromTheEndOfAFullReplyHideNone`, `TestRowsThatMoveInSeveralBlocksHideNone`. Expected to fail: `TestRowsThatMoveAcrossAHiddenOffsetHideNone`, `TestRowsThatMovePastOneUnknownRowHideNone`.
