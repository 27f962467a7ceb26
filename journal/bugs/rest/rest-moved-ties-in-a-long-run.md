# REST paging by time lost the ties that a position had moved past

- **Found:** An independent test of the reader of one source. After 10 rows around the position were edited, 245 of 390 unchanged rows were lost, and no page
  listed the source as unverified.
- **Cause:** In a run of over 56 ties, the position was accepted wherever two of its three rows were still adjacent.
- **Fix:** A source with `orders_ties_by_id` is [read by the engine](../../decisions/rest-positions.md). Any other is unverified in such a run, and its cursor counts the
  consumed ties. If the position is not at its offset, they are counted again, and more of them restart the run with `may_repeat`.
- **Cost:** A shifted position takes a search for the start of its run and up to 20 replies. An insertion before the position also restarts the run.
- **Test:** `TestMovedTiesOfALongRunLoseNoRow`, `TestOnlyALongRunInNoDeclaredOrderIsUnverified`, `TestRESTWalkByTimeAcrossChanges`.

The first attempt took the cursor's offset for the count. Random walks showed that it is too loose beside a time margin or without `null_keys`.

An unverified page can still hide a row if moves and deletions cancel, if more than 10 replies of ties precede the position, or if the token is from 0.7.0 and inside
the run. A position that moves back repeats rows without the mark, because a deletion looks the same.
Only a digest of all consumed ties would show those cases, and testing it reads the whole run for each page. `TestMoveAndDeletionThatCancelInALongRunLoseNoRow` and
`TestConsumedTieThatMovesAheadInALongRunIsMarked` are expected to fail.
