# A deletion and an insertion repeated most of an unordered source

- **Found by:** an independent test of the fix for block moves.
- **How it showed:** The first unread row was deleted, and a row arrived at the head. 86,175 of 90,050 consumed rows came again, marked.
- **Cause:** The replay sought that row by 16 bits of its hash among all consumed rows, and moved the position back to a chance match.
- **Fix:** From 256 consumed rows on, the token holds 32 bits. With only 16, as in token format 3, a match counts within 1,000 rows. That bound
  alone let a longer block hide the rows that it passed.
- **Longer blocks:** A block of over 1,000 rows still hid rows if the source has offsets, or if the block starts at the first row. Offsets get a whole
  replay too. The second case gives the same replies as an edit that moves the first unread row to the head; both read the source again with marks.
- **Cost:** 2 bytes for each unordered source, that replay when an insertion meets a deleted successor, and those marked repeats.
- **Open:** Those repeats; `TestEditedSuccessorFarBeforeThePositionRepeatsNoRow` is expected to fail. Its first form required the successor `S` to be left out, which loses
  an unchanged row if all consumed rows `C` have moved past it. To deliver `S` and skip `C`, the token must show that no row between `S` and the anchor is unread.
  Let `C'` be `C` with one row `U` before the history replaced by `X`. `C S T` and `C' S U T` give the same token, unless one of those two has the extreme rank,
  and both can become `S C T`. `U` must come only in the second. A digest of all consumed rows would tell them apart, but token format 5 has none for an unordered source.
- **Test:** `TestDeletionOfTheFirstUnreadRowRepeatsNoRow`, `TestEditedSuccessorFarBeforeThePositionIsDelivered`, `TestLongBlockOfConsumedRowsThatMovesHidesNoRow`,
  `TestMoveOfAllConsumedRowsOfADeepPositionHidesNoRow`, `TestLongBlockThatMovesInAnOffsetSourceHidesNoRow`.
