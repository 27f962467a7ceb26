# Long runs of unordered ties lost and repeated rows

- **Found by:** the engine's fuzzers and the promise check.
- **How it showed:** Ties that exceed one reply were lost, or came again without the mark, when they were reordered. An unchanged row of such a run that came `late` in the promise check probably has this cause; that run was not traced.
- **Cause:** Inside such a run, only the anchor was compared.
- **Fix:** Up to 10 replies of consumed ties are read again for each page. A longer run is replayed and compared with its digest before the position leaves it.
- **Cost:** A walk of 4,000 rows in runs of 800, with offsets and pages of 50, takes 1,008 requests instead of 93, and 2,492 instead of 553 behind a gateway. A longer run is read twice, and comes again with the mark after any change among its consumed rows.
- **Test:** `TestSwapInALongRunOfUnorderedTiesLosesNoRow`, `TestLongRunThatChangesOnEveryRequestRepeatsOnlyMarkedRows`, `TestLiveTies`. `TestTieThatMovesAheadInAVeryLongRunIsMarked` is expected to fail: that mark needs all consumed ties for each page, which is quadratic in the run.
