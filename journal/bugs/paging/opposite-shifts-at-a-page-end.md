# Partly open: a deletion and an insertion hide a row at the end of a fixed page

- **Found by:** the promise check, in 1 of 12,084 walks of a constantly changing unordered source. A later test in one process, with changes near the anchor before 7% or 25% of the requests, lost rows in 4 of 30,000 walks.
- **Cause:** Two fixed pages join if each is read twice. To save a round trip, one resume makes both first reads together, and the next makes both second reads. A deletion between the first two and an equal insertion
  between the other two leave both pairs alike. The token held only the last row of the earlier page. Two of the four losses had such a stored page end, and the others needed further opposite shifts or a successor that was read across one.
- **Fix:** The token holds a digest of that whole page in the same 24 bits, so changes within the page show.
- **Cost:** A change within the page takes a second round trip at its end, as does the first page end of an earlier token.
- **Open:** Changes before that page give the same replies as none. Only reads in sequence would show them, which adds a round trip to two of three pages of such sources.
- **Tests:** `TestOppositeShiftsWithinAFixedPageHideNoRowAtItsEnd`, and the expected failure `TestOppositeShiftsBeforeAFixedPageHideNoRowAtItsEnd`.
