# A whole reply of hidden rows ended a list

- **Found:** An independent test of offset paging. A walk lost 87 rows behind 120 hidden ones. The test of the fix showed the same for `page`, `keyset` and `time`, where 8 hidden rows ended a walk with pages of 5.
- **Cause:** With `paging.end: empty_page`, an empty reply was the end, although an API that applies access rules after its limit gives one in the middle of a list.
- **Fix:** One request repeats an empty reply with `max_page_size`, and another asks for the reply after that. The walk continues with their rows. A list without any order is refused instead, since its offsets are its only position.
- **Cost:** Each empty reply of such a source takes up to two more requests, which are sent together. With `max_page_size: 20` and pages of 10, a keyset walk of 0 rows takes 3 requests instead of 1, and one of 300 rows 33 instead of 31.
  The worst of 40 measured walks were a `time` walk of 0 rows (12 instead of 4), and a `page` walk of 300 rows (75 instead of 52), both with pages of 50.
- **Open:** No number of requests proves the end. A run of twice `max_page_size` hidden rows still ends the list, and each further request would add to every search of a healthy source.
- **Test:** `TestRunOfHiddenRowsEndsNoList`, `TestRunOfHiddenRowsInAnUnorderedOffsetListIsRefused`, and the expected failure `TestRunOfTwoWholeRepliesOfHiddenRowsEndsNoList`.
