# Open: rows that an API hides after its limit refuse a list with ordered ties

- **Found by:** an independent test that compared random REST APIs with 62fbb870.
- **How it showed:** The entry has `paging.type` `time` or `keyset`, `orders_ties_by_id` and no `paging.next`. With one row in five hidden, 13 of 100 walks were refused with `cursor_loop`,
  all among the half that declared the order. 62fbb870 read them. No row is lost, and a new search works without `orders_ties_by_id`.
- **Cause:** The engine proves the position of such an entry, and [advances by offsets](../../decisions/rest-positions.md). The API counts hidden rows in an offset, so the next reply repeats rows in every attempt.
  At the end of a list, that reply has no new row, like that of a looping source. Within a run of ties, the engine took each overlap for a possible move and read again.
- **Attempt, undone:** In 102e1cc2, the connector follows replies that only repeat the end of a short one, up to the empty reply, and then reads the first and the last of them again.
  The engine accepts an overlap of the same rows in a declared order once two attempts have had equal replies.
- **Why it was undone:** `TestEngineWithTiesThatSwapBetweenRequests/page/plain/rank/0` then skipped rows in 89 of 1,239 runs, and in none of 1,608 before. A lost row is worse than a refusal. Which of the two changes caused that was not isolated.
- **Its cost:** Such a walk takes up to 7 times the requests of 62fbb870 in the worst cases seen, and can list the source as unverified. A short reply that an arrival makes overlap the next one takes one more request.
- **What it left:** 6 of 300 such walks were refused, 5 of them with `cursor_loop`. Each API also lowered the limit or changed during the walk. The cause was not traced further.
  A later independent test had 6 refusals in 300 walks over unchanged APIs that kept the limit, all with a `max_page_size` of 10. 62fbb870 read them.
- **Considered:** The connector cannot correct an offset without reading the range from its start. Its own proof of ties, which 62fbb870 used, can lose a row in a long run.
- **Tests:** The expected failures `TestScatteredHiddenRowsRefuseNoRangeOfOrderedTies`, `TestHiddenRowsUnderALoweredLimitRefuseNoRangeOfOrderedTies` and `TestHiddenRowsInShortRepliesRefuseNoRunOfOrderedTies`.
