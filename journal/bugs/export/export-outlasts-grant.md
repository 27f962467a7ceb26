# An export delivered a batch after its grant was removed

- **Found by:** an independent test of access control.
- **Symptom:** 1,546 rows arrived 15 s after the reload.
- **Cause:** A stream checked for a reload only after it had written a batch. Counts did the same.
- **Fix:** Before it writes, a stream checks its sources against the current grants. If one is withdrawn, it discards the batch
  and resumes from the last checkpoint, which is refused.
- **Cost:** None. The node may still read the source until that batch or the next heartbeat is due, at most 15 s.
- **Test:** `TestStreamWritesNothingThatWasReadAfterItsGrantWasWithdrawn`.
