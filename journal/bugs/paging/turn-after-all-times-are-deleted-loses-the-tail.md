# Previous lost the rows without a time of a source that had lost all others

- **Found by:** an independent tester of the paging core, in an enumeration of short walks with one deletion; repeated on a node.
- **How it showed:** In `oldest`, a source that sorts rows without a time last lost all its other rows, and a page read it. After Previous and Next, those
  rows never came. The last page listed the source as unverified. Without Previous they came.
- **Cause:** The position then says that the order of these rows is ambiguous, and a `previous_page_token` [recorded](turn-discards-tail.md) only a certain tail.
- **Fix:** It also records a source whose ambiguous rows the walk is about to deliver at its end.
- **Cost:** After the turn the rows have `may_repeat`.
- **Test:** `TestTurnKeepsTheTailOfASourceThatHasLostAllTimes`.
