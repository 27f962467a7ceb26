# Rows that an API hid after its limit refused a list with ordered ties

- **Found by:** an independent test that compared random REST APIs with 62fbb870. No release had the bug.
- **How it showed:** The entry has `paging.type` `time` or `keyset`, `orders_ties_by_id` and no `paging.next`. With one row in five hidden, 13 of 100 walks were refused with `cursor_loop`.
  With `paging.has_more`, others were refused as capped, and a short `newest` list that gained a row before every request got `source_changed`.
- **Cause:** The connector told the engine that its cursors were offsets, which advance by the rows of a reply. The API counts hidden rows in an offset, so the next reply repeated rows in every attempt,
  as that of a looping source does. With an end flag, a request for one hidden row was empty, which counted as a result cap.
- **Fix:** These cursors are now always opaque. After a short reply, the cursor has a lower bound on the offset, and hashes of the last row and of the one before it. The next reply must hold that row, and is cut after it.
  If it does not, the cursor has expired and the engine seeks the position again. An empty reply with an end flag gets the same further requests as one without.
- **The first attempt** (102e1cc2) let the engine accept an overlap once two attempts had equal replies. A source whose ties swap in every request gives such replies too, and lost the tie that had swapped.
  The test that showed it has numbered pages, which the connector's part of that attempt did not read. The engine's joins are now unchanged.
- **Cost:** 600 random APIs with ordered ties, three in four of which hide rows, took 1.9 times the requests of 62fbb870, and 7 times in the worst walk at rest. In a run of over 32 ties, replies are no longer read side by side.
  An API that lowers the limit and swaps two ties between requests, against its declaration, was refused in 55 of 272 walks instead of 28, and lost a row in none instead of 1.
- **Near a result cap:** The offset of such a cursor took a request beyond `response.max_results`, which some APIs reject. After a full reply it now stays one reply below the cap (`TestAnchorNearAResultCapIsReadWithinThatCap`).
- **Result:** None of those 600 walks that 62fbb870 read is refused. Of 800 walks with an insertion or a deletion at every third request, 1 was refused and none lost a row. 62fbb870 refused 46 and lost rows in 27.
- **Tests:** `TestScatteredHiddenRowsRefuseNoRangeOfOrderedTies`, `TestHiddenRowsUnderALoweredLimitRefuseNoRangeOfOrderedTies`, `TestHiddenRowsInShortRepliesRefuseNoRunOfOrderedTies`, and those in `range_paging_test.go`.
