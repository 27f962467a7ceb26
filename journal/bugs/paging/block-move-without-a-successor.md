# A block of consumed rows moves, and the successor is unknown

- **Found by:** the project's review of unordered positions.
- **Symptom:** 90 consumed rows moved past 20 unread ones, which were lost.
- **Cause:** a full reply had ended with the anchor, so the token had no successor. An anchor with 59 predecessors counted as shifted by an insertion.
- **Fix:** without a successor, the whole history is compared, up to 1,000 rows or 32 replies. The position moves back before the block, whose rows are marked.
- **Several blocks:** the replay settled on the first moved block before it saw the anchor, or had dropped the rows before that block. It rejects a shifted run once the anchor is known to have moved, and keeps the rows from the expected start of the history.
- **Cost:** at such a position, an insertion of several rows within that history repeats the rows after it, marked.
- **Reading the successor:** a block that passes one row, or into which a hidden offset leads, answers as an insertion does. If a page is expected to end with a reply, and neither ids nor times keep an order, the stream reads the next row. It discards that row if a shift or a loop may have put a consumed one there.
- **Cost of that read:** one request and one round trip for such a page. If that request fails, so does the page, one reply earlier than its rows require.
- **Ids or times with an order:** a stream that the engine does not filter reads the successor too. With 60 unordered sources and fixed pages of 25, that takes 13.1 requests a page instead of 11.0, and 58% of the pages take over one round trip instead of 37%; p99 stays 4. No other case of `TestPageCost` takes more round trips.
- **Tried for filtered streams:** a scan for 1 row in 500 took 2 round trips at p99 instead of 1, and `TestSequentialScanCost` measured 4.9 against its bound of 4. That was undone.
- **Open:** the successor of a filtered stream stays unknown while the ids or times keep an order. So it does in a full token, and if a page ends with an earlier reply than was forecast.
- **Why no later read helps:** one history is `A B U`, and then `A U B`. The other is `A B V`, and then `A U B`, where `U` was inserted and `V` deleted; any later rows are the same. Without the successor, both give the same token and answer every later request alike. `U` must come in the first, and is behind the position in the second. Delivering it in both repeats the source from every insertion on.
- **Test:** `TestRowsThatMoveFromTheEndOfAFullReplyHideNone`, `TestRowsThatMoveInSeveralBlocksHideNone`, `TestRowsThatMoveAcrossAHiddenOffsetHideNone`, `TestRowsThatMovePastOneUnknownRowHideNone`, `TestRowsOfASourceWithRisingIDsThatMoveAcrossAHiddenOffsetHideNone`. Expected to fail: `TestRowsOfAFilteredStreamWithRisingIDsThatMoveHideNone`.
