# A second lost anchor left the first one unmarked

- **Found by:** a new seed of `TestChangesInDeferredSources`. It was not shown on a real node.
- **How it showed:** A row of an unordered source with ordered times came twice without `may_repeat`.
- **Cause:** Insertions had moved the position back, and the consumed row was marked as its earlier anchor. A position names one such row, so the
  next move back left it to a count of marks, which the inserted rows used up.
- **Fix:** If a position without ordered ids gives up an earlier anchor while it counts marks, it marks at least 1,000 rows.
- **Cost:** Those marks, after two changes in close succession.
- **Test:** seed 32000501 of `TestChangesInDeferredSources`.
