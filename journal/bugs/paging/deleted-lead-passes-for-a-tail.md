# A row without a time ended `oldest` without `late`

- **Found by:** a series of runs of `e2e/promises` on a loaded machine, once.
- **How it showed:** A row without a time that arrived during the walk came after all rows with a time, unmarked.
- **Cause:** A probe read one row without a time, and then the first row of the stream. If the former led the stream and was deleted in between, the source seemed to put such rows last. The run left no record of its requests; this sequence gives the same symptom.
- **Fix:** The probe reads that row again afterwards, and starts over if it has changed.
- **Cost:** One more request, once in a walk, for a source whose rows without a time do not lead the order.
- **Test:** `TestTransientRowsWithoutATimeDoNotEndTheOrderUnmarked`.
