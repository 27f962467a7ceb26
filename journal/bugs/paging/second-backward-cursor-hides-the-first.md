# A second cursor that leads back hides the first

- **Found by:** an independent test of the engine, on the seed 5105842 of `TestRandomCycleRepeatsNoRow`.
- **How it showed:** An unordered source with replies of 5 rows repeated recent rows without `may_repeat` when two cursors in succession led back.
- **Cause:** A reply of fewer than 8 rows is compared with the history together with the start of the next one. That one led back too, so the combined run was not in the history, and the rows counted as new.
- **Fix:** The join is also suspect if the later reply holds the first row of the earlier one. In a healthy source that needs a shift by a whole reply, and costs a second read.
- **Open:** The rows still repeat if the second reply ends before the first one starts. Every run that is too short to tell could start a search instead, which would cost healthy sources with small replies. That was not measured.
- **Test:** that seed. `TestTwoBackwardCursorsWithoutASharedRowRepeatNoRow` is expected to fail.
