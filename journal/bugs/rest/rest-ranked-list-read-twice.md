# A ranked REST list was read again on its last page

- **Found by:** an independent test of the REST guards.
- **How it showed:** Under a quota, the last page of a healthy list failed with `rate_limited`, where dfc307c served it. Without one it took 141 requests instead of about 12.
- **Cause:** The last reply of a ranked list has neither the oldest nor the newest row, so the guard against hidden result caps made a second pass, once for each cursor
  at which the engine read the end.
- **Fix:** The guard first sends the last cursor with a time order. If cursors hold offsets, that reply has the sought row. The outcome of a pass is cached for the list
  for one to two minutes.
- **Cost:** One request. An API whose cursors hold their order still gets one pass, after which a quota can refuse the page once.
- **Test:** `TestRankedListWithOffsetCursorsNeedsNoSecondPass`, `TestSecondPassIsSharedByTheLastCursorsOfAList`, `TestRetryAfterARateLimitMakesNoSecondPass`.
- **Open:** That pass is the only evidence against a cap of such a list, so omitting it would lose rows. `TestRankedListWithOpaqueCursorsNeedsNoSecondPass` is expected to fail.
