# Open: three seeds of the fuzzers fail

- **Found by:** 10,000 new seeds of each fuzzer of `internal/engine`.
- **How it showed:** Seed 97009995 loses four rows whose times the source leaves out, after many insertions among them. Seed 97005750 loses the only row of a source after a start time. Seed 97004461 gets a false `cursor_loop`.
- **Cause:** In the second, inexact ranges omit a row with an unreadable time. The others were not traced to a cause.
- **Fix:** None tried.
- **Cost:** None.
- **Test:** `TestInsertionsAmongOmittedTimesLoseNoRow`, `TestUnreadableTimeThatRangesOmitFollowsAStartTime` and `TestChangingSourceWithEmptyRepliesIsNotRefusedForALoop`, all expected to fail
