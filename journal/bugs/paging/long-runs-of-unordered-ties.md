# Long runs of unordered ties lost and repeated rows

- **Found by:** the engine's fuzzers and the promise check.
- **How it showed:** Ties that exceed one reply were lost, or came again without the mark, when they were reordered. An unchanged row of such a run that came `late` in the promise check probably has this cause; that run was not traced.
- **Cause:** Inside such a run, only the anchor was compared.
- **Fix:** Up to 10 replies of consumed ties are read again for each page. A longer run is replayed and compared with its digest before the position leaves it.
- **Cost:** A walk of 4,000 rows in runs of 800, with offsets and pages of 50, takes 1,008 requests instead of 93, and 2,492 instead of 553 behind a gateway. A longer run is read twice, and comes again with the mark after any change among its consumed rows.
- **Test:** `TestSwapInALongRunOfUnorderedTiesLosesNoRow`, `TestLongRunThatChangesOnEveryRequestRepeatsOnlyMarkedRows`, `TestLiveTies`. `TestTieThatMovesAheadInAVeryLongRunIsMarked` is expected to fail: that mark needs all consumed ties for each page, which is quadratic in the run.
- **Proof:** After k of n ties, a token has at most 24,000 bits. For n = 30,000 and k = n/2 there are more sets of consumed rows than tokens, so two sets A and B share a token, and some row x is in A only.
  If the source next serves the same order in both cases, x gets the same treatment: it is lost for B, repeats unmarked for A, or is marked in both. To mark it only after a change, a page must notice
  a swap of x with any of the k consumed rows, which only a read of that row's index shows. So the choice is between a quadratic walk, marks on every row of an unchanged run, and this bug.
  For runs between 1,000 and 24,000 ties the same argument holds with the 400 bits that each of 60 sources has.
- **Attempt:** Without the bound of `CanRereadTies`, the open test passes. A walk of 5,000 unchanged ties, with offsets, replies of 100 and pages of 50, then takes 6,616 requests
  instead of 510, and each page holds the hashes of all consumed ties. It was discarded, because a page then has no bound on its requests or its memory.
