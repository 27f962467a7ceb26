# A second cursor that leads back hides the first

- **Found by:** an independent test of the engine, on the seed 5105842 of `TestRandomCycleRepeatsNoRow`.
- **How it showed:** An unordered source with replies of 5 rows repeated recent rows without `may_repeat` when two cursors in succession led back.
- **Cause:** A reply of fewer than 8 rows is compared with the history together with the start of the next one. That one led back too, so the combined run was not in the history, and the rows counted as new.
- **Fix:** The join is also suspect if the later reply holds the first row of the earlier one. In a healthy source that needs a shift by a whole reply, and costs a second read.
- **Second fix:** The rows still repeated if the second reply ended before the first one started. The comparison now starts again from a later reply that is in the history itself, unless over 1 in 4 replies of its length are there by chance.
  Replies of one row are too short for that, and those of two or three rows once the history exceeds 64 or 1,024 rows.
- **Tests:** that seed, and `TestTwoBackwardCursorsWithoutASharedRowRepeatNoRow`.
