# A row without a time at the start of a parallel range was lost

- **Found by:** an independent test of the paging core.
- **How it showed:** A walk, an export and a count had 999 of 1,000 rows.
- **Cause:** Its key was guessed to precede the range, and was not recorded as a guess.
- **Fix:** Such a row ties with the origin of the range, so the range is not joined, and the stream reads on from its last row.
- **Cost:** The rest of that read is sequential.
- **Test:** `TestOmittedTimeAtTheStartOfAParallelRange`, `TestChangesAroundRunsOfHiddenTimes`
