# A lost position was reported as a loop

- **Found by:** new seeds of `TestChangesAroundThePosition`. No release had this bug.
- **How it showed:** A changed unordered source without a loop failed with `cursor_loop` instead of `source_changed`.
- **Cause:** A failed replay counted as a loop if any reply had led back, even one from before that replay.
- **Fix:** Only the replies of the replay count.
- **Cost:** None.
- **Test:** seed 97000074 of that test. Seed 94000101 of `TestRandomCycleRepeatsNoRow` covers the real loop.
