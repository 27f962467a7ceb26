# Leading rows without a time repeated unmarked after two deletions

- **Found by:** a new seed of `TestChangesBeforeMostRequests`.
- **How it showed:** Four consumed rows without a time came again at the end of the walk, without `may_repeat`.
- **Cause:** The last leading row was deleted, so the others counted as ties of the position, and their marks were left to a restart of those ties.
  The only tie with a time was deleted before that restart, and the rows became the tail.
- **Fix:** `isLeadConsumed` marks them as soon as it finds the last leading row gone and the key of the position first.
- **Cost:** Later rows without a time in that source are marked too.
- **Test:** seed 22000697 of `TestChangesBeforeMostRequests`.
