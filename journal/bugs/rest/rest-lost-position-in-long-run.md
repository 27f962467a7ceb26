# A position among more than 56 REST ties was lost for good

- **Found:** A review of the manual. Reordering the run, or deleting two rows at the position, gave `source_changed` on every retry.
- **Cause:** The cursor could not say that a run is read again.
- **Fix:** The run starts again with `may_repeat`, up to three times. Such a cursor has 22 bytes, which earlier releases refuse. An API that
  reorders the run for every request is still refused: no sequence of offsets is sure to return each of its rows.
- **Cost:** The rows of that run repeat.
- **Test:** `TestLostPositionInALongRunRepeatsMarkedRows`.
