# A bulk edit of an unordered source hides the rows that it passes

- **Found by:** a tester's history checker. A second tester reduced the case on a real node.
- **How it showed:** After 9 of 92 rows were consumed, an edit moved the first 10 to the end, and the cursor expired. The walk ended without
  the 82 unchanged rows, and listed the source in `unverified_sources`. The loss needs no expiry. It does not occur if the successor stays
  behind, or if the anchor matches the query and its content changes.
- **Cause:** The replay finds the anchor between its predecessors and its successor, and takes the rows before them for insertions. Only the
  anchor's content hash can show the edit. For a row that does not match, that hash covers only the time, since the row may arrive without
  its other members.
- **Open, with no code tried:** the inference is that of bug-shuffle-around-an-unordered-position.md, but here the lost rows have not changed.
  A source of rows 0 to 91 and one with other rows after row 9 give the same token. Both can become `10 … 91 0 … 9`, the first by this edit and the
  second by arrivals and deletions. They then answer every request alike. To deliver the rows in the first, arrivals before the position
  would have to repeat all consumed rows. A hash of more members would cover only some of these edits, and would differ from the hashes in stored tokens.
- **Test:** `TestMoveOfAllConsumedRowsWithTheSuccessorHidesNoRow` is expected to fail.
