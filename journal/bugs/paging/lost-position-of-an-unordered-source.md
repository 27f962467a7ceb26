# An unordered source that loses its last consumed rows blocks the walk

- **Found by:** the engine's fuzzers and the live workload.
- **How it shows:** Every retry fails with `source_changed`, until the client sends `restart_sources`.
- **Cause:** Without the anchor and the rows before it, no row is known to be consumed.
- **Attempt:** After a whole replay in which no cursor led back, the reader started again at the first row and marked every row. A bound of about
  eight restarts kept the walk finite.
- **Why it was undone:** A source that was only briefly empty or partial, as during a rebuild of its index, lost its position. An empty one ended
  its stream, so the walk was complete without its unread rows. The refusal keeps the position until the rows are back. It is also the documented
  answer, and a manifest records only a restart that the client has asked for.
- **Proof that no exact position exists:** Let `L` be the lost rows: the anchor, its successor, and every row that the token has a fingerprint of,
  except the first one. One history is `A x L y B`, another `A y L x B`, each read up to the anchor. Both give the same token, since the token has fewer
  values than there are choices of consumed rows. Both then become `A x y B` and expire their cursors, so they answer every request alike. The first
  needs `y` and not `x`, and the second the opposite. Only a refusal or marked repeats are right for both.
- **Proof that a restart needs the client:** In one history, all rows were deleted. In another they are hidden, and return after any number of
  requests. Until then, both answer alike. To go on is right for the first, and loses the unread rows of the second.
- **Test:** `TestUnorderedSourceKeepsItsPositionAfterLosingItsLastRows` is expected to fail. `TestLostPositionOfAnUnorderedSourceIsRestarted` and
  `TestBrieflyPartialSourceKeepsItsPosition` cover the refusal.
  `TestRandomChangesOfADescendingSource` accepts it after a change, and continues with `restart_sources`.
