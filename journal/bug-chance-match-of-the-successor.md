# A deletion and an insertion repeated most of an unordered source

- **Found by:** an independent test of the fix for block moves.
- **How it showed:** The first unread row was deleted, and a row arrived at the head. 86,175 of 90,050 consumed rows came again, marked.
- **Cause:** The replay sought that row by 16 bits of its hash among all consumed rows, and moved the position back to a chance match.
- **Fix:** From 256 consumed rows on, the token holds 32 bits. With only 16, as in token format 3, a match counts within 1,000 rows. That bound
  alone let a longer block hide the rows that it passed.
- **Longer blocks:** A block of over 1,000 rows still hid rows if the source has offsets, or if the block starts at the first row. Offsets get a whole
  replay too. The second case gives the same replies as an edit that moves the first unread row to the head; both read the source again with marks.
- **Cost:** 2 bytes for each unordered source, that replay when an insertion meets a deleted successor, and those marked repeats.
- **Test:** `TestDeletionOfTheFirstUnreadRowRepeatsNoRow`, `TestEditedSuccessorFarBeforeThePositionIsDelivered`, `TestLongBlockOfConsumedRowsThatMovesHidesNoRow`,
  `TestMoveOfAllConsumedRowsOfADeepPositionHidesNoRow`, `TestLongBlockThatMovesInAnOffsetSourceHidesNoRow`.
