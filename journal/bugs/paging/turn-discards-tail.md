# Previous discarded where a source puts its rows without a time

- **Found by:** the project's own review.
- **How it showed:** In `oldest`, after Previous, a source lost all its rows with a time. Its other rows, which it sorts last, never came.
- **Cause:** A turn replaces every position, and such a source then answers as one whose rows count as the oldest.
- **Fix:** A `previous_page_token` records in an optional column of its plan which sources may put those rows last. The previous release ignores the column. A row list still describes the token without it.
- **Cost:** The rows come with `may_repeat`, since leading rows look the same. The plan is compressed again for such a page. A token without space for the column [is not offered](full-token-omits-its-tails.md).
- **Tests:** `TestBookmarkKeepsAPreviousTokenThatRecordsTails`, `TestRowsWithoutATimeOfAnUnreadSourceThatLosesAllOthers`
