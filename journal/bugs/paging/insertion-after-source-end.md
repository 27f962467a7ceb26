# Open: a row is not delivered if its source was already read past it, although the reader is not there yet

- **Found by:** an independent test of the paging core.
- **How it showed:** In `oldest`, a source whose last row was delivered gains a row ahead of the reader. It never comes.
- **Cause:** A position belongs to each source. That of a finished source is its end, and that of a filtered source may lie far ahead of the page.
- **Fix:** None. Holding every source at the watermark would scan a source without matches again on every page, and a finished source would have to be asked on every page.
- **Attempt:** In `oldest`, a finished source kept its position, and was asked again at the end of the walk. That passed this test and the others of `internal/engine` with `-seeds 20`. It was discarded, because the source then counts as unfinished: its outage blocks the last page, and its retirement refuses every bookmark, although all its earlier rows were delivered. The new rows also come `late`.
- **Proof:** Let a source end, and be unreachable from then on. In one history it gains a row ahead of the reader, and in the other none. Both answer every request alike. A walk
  that ends in the second loses the row in the first, and one that is refused in the first is refused in the second, although it has every row.
  This proves only that a fix costs availability: the row of a source that stays reachable can be found, as the attempt shows.
- **Cost:** None.
- **Test:** `TestRowInsertedAheadInAFinishedSourceAppears`, expected to fail
