# Open: insertions alone can refuse an early position of an unordered source

- **Found by:** `TestPromisesHoldForAThousandSourcesWhileTheCatalogChanges`, in 1 of about 16 runs. It reported `source_changed` after row 6 of a source of 20 rows that had lost none.
  The record does not show the insertions of that run, so the cause below is the probable one.
- **How it shows:** After 6 rows, one insertion among them and one directly after them give the same refusal, also on 62fbb870. So do 30 insertions before them. No row is lost, and `restart_sources` continues.
- **Cause:** With another successor, `locateDetachedAnchor` restarts with marks only if 6 consumed rows are still consecutive, which one insertion prevents among fewer than 12.
  `locateShiftedAnchor` takes a shift that exceeds the rest of the stream for a move of the consumed rows.
- **Untested fix:** Restart with marks in both cases. The first needs only that the run is required from 12 consumed rows on.
- **Test:** The expected failure `TestInsertionsOnBothSidesOfAnEarlyUnorderedPositionRefuseNoPage`.
