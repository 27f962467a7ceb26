# A deletion and an insertion repeated most of an unordered source

- **Found by:** an independent test of the fix for block moves.
- **How it showed:** The first unread row was deleted, and a row arrived at the head. 86,175 of 90,050 consumed rows came again, marked.
- **Cause:** The replay sought that row by 16 bits of its hash among all consumed rows, and moved the position back to a chance match.
- **Fix:** From 256 consumed rows on, the token holds 32 bits. With only 16, as in token format 3, a match counts within 1,000 rows. That bound
  alone let a longer block hide the rows that it passed.
- **Cost:** 2 bytes for each unordered source.
- **Open:** A block of over 1,000 rows still hides rows if the source has offsets, or if the block starts at the first row. The latter gives the
  same replies as an edit that moves the first unread row to the head, which would otherwise repeat the whole source.
- **Test:** `TestDeletionOfTheFirstUnreadRowRepeatsNoRow`, `TestEditedSuccessorFarBeforeThePositionRepeatsNoRow`, `TestLongBlockOfConsumedRowsThatMovesHidesNoRow`.
  `TestMoveOfAllConsumedRowsOfADeepPositionHidesNoRow` and `TestLongBlockThatMovesInAnOffsetSourceHidesNoRow` are expected to fail.
