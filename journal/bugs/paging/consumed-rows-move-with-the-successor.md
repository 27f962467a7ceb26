# A bulk edit of an unordered source hides the rows that it passes

- **Found by:** a tester's history checker. A second tester reduced the case on a real node.
- **How it showed:** After 9 of 92 rows were consumed, an edit moved the first 10 to the end, and the cursor expired. The walk ended without
  the 82 unchanged rows, and listed the source in `unverified_sources`. The loss needs no expiry. It does not occur if the successor stays
  behind, or if the anchor matches the query and its content changes.
- **Cause:** The replay finds the anchor between its predecessors and its successor, and takes the rows before them for insertions. Only the
  anchor's content hash can show the edit. For a row that does not match, that hash covers only the time, since the row may arrive without
  its other members.
- **Fix, in part:** An anchor beyond its expected index has two explanations: an insertion of the rows before it, or a move of the consumed rows and of all rows
  after them. The one that changes fewer rows now decides. If that is the move, the source is read again with marks. An insertion is still assumed if the stored
  cursor has led to the anchor, or if the ids or times keep an order. The row count of the walk, which only grows, takes part in the comparison, so the restarts end.
  A first form also restarted after a stored cursor had led far back, which `TestRandomCycleBeyondTheHistoryRepeatsNoRow` found. So only a replay from the first row
  decides, and only if that row is not known to be the same.
- **Cost:** An insertion before the position that more than doubles a source without such an order repeats its consumed rows and marks all rows, and fails a count
  with `source_changed`. Up to 1,000 more rows are read after an insertion that outnumbers the consumed rows, and the source is replayed if it ends among them.
- **Open:** an edit that passes at most half of the source, leaves 1,000 rows or 32 replies after the anchor, or leaves the first row where it was. The inference is that of
  journal/bugs/paging/shuffle-around-an-unordered-position.md. A source of rows 0 to 91 and one of rows 0 to 59 give the same token after 9 rows. Both can become `60 … 91 0 … 59`,
  the first by this edit and the second by 32 arrivals, and then answer every request alike. To deliver the rows in the first, every arrival before an offset would
  have to restart the source, and the walk of a busy source would not end. A hash of more members would cover only some of these edits, and would differ from the hashes in stored tokens.
- **Test:** `TestMoveOfAllConsumedRowsWithTheSuccessorHidesNoRow`, `TestArrivalsThatAreFewOrKeepAnOrderMarkNoRow`, `TestRestartsAfterApparentBulkMovesEnd`.
  `TestMoveOfMostRowsWithTheSuccessorHidesNoRow` is expected to fail.
