# A leading row without a time repeats unmarked after a turn (open)

- **Found by:** the tester of the paging core, in recorded walks over changing REST sources.
- **How it showed:** In `oldest`, Previous showed a row without a time, and Next passed it. All rows with a time were then deleted. That row came again, without `may_repeat`.
- **Cause:** A REST source may sort such rows last, so its end is read without a range. A turn replaces the position, and no remaining reply shows that the row led the source.
  This rests on the recorded requests.
- **Fix:** None was tried. No row is lost.
- **Test:** `TestLeadingRowIsMarkedAfterATurnAndTheDeletionOfAllTimes` is expected to fail.
