# Two marked rows that swapped were taken for a cycle

- **Found by:** the engine's fuzzers.
- **How it showed:** Seed 74006625 of `TestChangesAroundThePosition` failed with `cursor_loop`.
- **Cause:** The row with the extreme rank came again among rows that were expected to.
- **Fix:** A rank is no evidence among a bounded number of marked rows.
- **Test:** that seed
