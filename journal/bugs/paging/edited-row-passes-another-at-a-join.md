# An edited row hid the row that it passed at the join of two replies

- **Found by:** a new seed of `TestRESTWalkAcrossChanges`, 5400028.
- **How it showed:** An unchanged row never came.
- **Cause:** A shift put that row before the later reply, which started with a row of a later time. The shift was then undone, and that time edited
  to an earlier one. The second read compared only ids, so the position moved to the time of the first read.
- **Fix:** `isReplyCurrent` compares the key of the first row too.
- **Cost:** None.
- **Test:** `TestRowThatAnEditedRowPassesAtAJoinIsDelivered`.
