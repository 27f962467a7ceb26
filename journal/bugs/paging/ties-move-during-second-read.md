# Ties that moved during their second read repeated unmarked

- **Found by:** seed 140001135 of `TestLiveTies`, which failed in about a third of its runs.
- **How it showed:** A source with offsets reordered a short run between two replies. A consumed row came again without `may_repeat`.
- **Cause:** A reply that started with the first row of the window replaced the window. The position was then accepted by its anchor alone.
- **Fix:** After such a reply, a run that can be read again is compared from its start.
- **Cost:** One replay of the run, only after a change.
- **Test:** `TestTiesThatMoveDuringTheirSecondReadAreMarked`
