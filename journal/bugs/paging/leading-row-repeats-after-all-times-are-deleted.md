# A leading row without a time repeated unmarked after a turn

- **Found by:** the tester of the paging core, in recorded walks over changing REST sources.
- **How it showed:** In `oldest`, Previous showed a row without a time, and Next passed it. All rows with a time were then deleted. That row came again, without `may_repeat`.
- **Cause:** A REST source may sort such rows last, so its end is read without a range. A turn replaces the position, and no remaining reply shows that the row led the source.
  This rests on the recorded requests.
- **Fix:** If such a stream stands at a time after a turn or a start time, and no row has a time any longer, its remaining rows are marked.
- **Cost:** Rows that did end the source get `may_repeat` too in that case.
- **Test:** `TestLeadingRowIsMarkedAfterATurnAndTheDeletionOfAllTimes`.
