# Two displayed dates were a certain match of a third

- **Found by:** an independent test of the displayed numbers.
- **How it showed:** `NOT "2024-04-05"` excluded a sheet whose dates, in separate rows, were `03/01/2024` and `04/05/2023`. Version 0.7.0 returned it.
- **Cause:** The displayed dates are consecutive notes, and a phrase spans lines.
- **Fix:** The note of a date that ends with its year also has the date in ISO 8601. The notes of other numbers can still form a phrase, as in 0.7.0.
- **Cost:** 13 bytes of text for each such note. Each day is now written once, where only the first 1,000 notes were.
- **Test:** `TestDisplayedDatesOfTwoCellsFormNoThirdDate`, `TestEachDisplayedDateIsOneNote`
