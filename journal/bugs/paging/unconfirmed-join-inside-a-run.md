# Ties that moved between two replies of a run repeated without the mark

- **Found by:** the second reader of `TestLiveTies`. Its seed 1002 failed 74 of 400 runs.
- **Cause:** To save requests, the replies that held the consumed ties were confirmed to be consecutive only at the end of the run.
- **Fix:** They are confirmed at every position. The seed then passed 251 of 251 runs.
- **Cost:** A walk of 4,000 rows in runs of 800 takes 1,008 requests instead of 583, and 2,492 instead of 1,507 behind a gateway.
- **Test:** `TestTiesThatMoveBetweenParallelRepliesAreMarked`.
