# A start time after the last time lost the rows that end a source

- **Found by:** new seeds of `TestChangesAroundRunsOfHiddenTimes`.
- **How it showed:** In `oldest`, a source had blank times first and null times last. Its last rows were missing (seed 92010992).
- **Cause:** Both orders started without a time, which was taken for the same leading rows.
- **Fix:** The probe checks that they are the same.
- **Cost:** A read of the leading rows, for a walk from a start time over such a source.
- **Test:** That seed
