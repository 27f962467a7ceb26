# Unchanged ties came again with `may_repeat`

- **Found by:** `e2e/promises`, in 1 of 31 runs.
- **How it showed:** An export in `oldest` marked a row of a REST source with hidden offsets, short replies and unordered ties. Only rows with other times had changed. No row was lost.
- **Cause:** A replay from the start of a range passes replies without a second read. A deletion before the ties moved its cursor into them, so they seemed changed. This was traced in a generated export with the same symptom, not in the recorded run.
- **Fix:** A seekable source gives up its consumed ties only after a replay from their key, which earlier rows cannot shift.
- **Cost:** One more read of the consumed ties if they have changed.
- **Test:** `TestShiftsBeforeUnchangedTiesMarkNone`. Of 1,500 seeds, 38 failed without the fix and none with it.
- **Open:** That test is expected to fail in other orders of the requests. In seed 180, two opposite shifts pass both second reads of a join, so the reader enters the run in its middle.
  The next range then contradicts its digest, and the marks are what keeps the passed ties from being lost.
- **Attempt:** The prefix of the later reply, which has the same cursor, served as a third read. The test passed, but each of 6 orders still failed within 1,600 further seeds, so it was undone.
