# A hidden result cap ended a REST walk as complete

- **Found:** A review of the manual.
- **Cause:** Only an exact total or `response.max_results` showed a cap.
- **Fix:** At the end of a list of at least 100 rows, a keyset asks for the next key. A time order by time, offset or page asks for the
  first row of the opposite order, and refuses the page if that lies beyond an end that is reproducible.
- **Cost:** One or two requests at the end of such a list.
- **Test:** `TestHiddenResultCapOfASortableSourceLosesNoRow`, `TestKeysetPassesAHiddenResultCap`.

The first version took the reply one limit before an empty one for the last, and so refused an API with short replies. The REST model found that
(`TestShortRepliesAreNoHiddenResultCap`).

## Cursors, ties and the order `source`
A cursor may read a snapshot, so a row beyond its end proves no cap. If the last reply lacks the first row of the opposite order, a second pass with new cursors must find that
row. This also shows a cap among ties. In the order `source`, the test is applied to `oldest`. It costs one or two requests at the end of a list, and the second pass where
the last reply is empty or the order `source` is unrelated to time (`TestHiddenResultCapIsRefusedInEveryOrder`, `TestSnapshotCursorIsRefusedOnlyAtAHiddenResultCap`).

An independent test of that fix found that a cap of one reply passed in the order `source`, since that reply has the oldest or the newest row.
It must have both (`TestResultCapOfOneReplyIsRefusedInTheOrderSource`).

## The last run of ties
The first row of the opposite order also shows a cap if it ties with the last row, provided that the last reply holds the start of that run, or the entry has `orders_ties_by_id`.
This costs no request (`TestHiddenResultCapAmongTheLastTiesIsRefused`).

## Rows without a time that lead the opposite order
Random walks on the binary lost 170 rows behind a cap inside a time margin, because the first rows of the opposite order had no time and so showed nothing. Paging by time
now repeats that request with a bound that omits them (`TestLeadingRowsWithoutATimeInTheOppositeOrderHideNoResultCap`).

## Still open
- In a last run of unordered ties that fills a reply, and after an empty last reply to a cursor, only a second pass shows a cap. Healthy lists end in the same way, and
  `TestEmptyLastReplyNeedsNoSecondPass` forbids that cost. `TestHiddenResultCapInALongRunOfUnorderedTiesIsRefused` and
  `TestHiddenResultCapBeforeAnEmptyLastReplyIsRefused` are expected to fail.
- Without a key or a second order, no fix exists. An API with 100 rows, and one with 170 that serves and counts only the first 100, answer every request of the description
  alike. `TestHiddenResultCapOfAnUnsortableSourceLosesNoRow` is expected to fail. The same holds for an API that answers wrong credentials with its public rows, unless the entry has
  `request.credentials_check` (`TestRevokedTokenWithoutACredentialsCheckLosesNoRow`).
- A second pass stops after 10,000 rows, since it runs inside the last request of a walk. It misses a greater cap, and one beyond a rate limit.
- A request without credentials cannot expose wrong ones either. An API whose rows are all public, with a valid token, and one that also has private rows, with a
  revoked token, answer alike with that token, with another and with none.
