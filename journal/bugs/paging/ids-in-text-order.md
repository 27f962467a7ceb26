# Ties whose decimal ids sort as text were lost, and Previous returned other rows

- **Found by:** an independent test of recorded histories. 62fbb870 has it too.
- **How it showed:** A run of ties had ids of two lengths, with "10009" before "9950". After the delivered rows were deleted, 50 unchanged ones were missing on complete pages. With no change at all, 9 of 20 previous pages had rows from the far end of the run.
- **Cause:** A stream may sort integer ids by value or bytewise. While no reply had broken either order, the engine compared by value, and accepted the resulting position without the anchor.
- **Fix:** For the position, one id precedes another only if every order that the stream has kept says so. The suspicion of a loop still compares by value. If the orders disagree on the position and the anchor is gone, the ties come again with `may_repeat`.
- **Cost:** In a source that sorts by value, the remaining ties get that mark if the anchor is deleted, no reply has shown the order, and the ids grow by a digit at that point.
- **With `ordered_by: id`:** A later test lost 50 rows in the same way. Such a stream declares the order by value, but is accepted in the other one. It now starts again with marks if the anchor is gone and the row before the position may be unread.
  A row that follows by value is still trusted, because a source that purges its oldest rows would otherwise be read to its end.
- **Tests:** `TestDeletionOfAllConsumedRowsLosesNoOrderedIDOfAnotherLength`, `TestDeletionOfAllConsumedTiesLosesNoTieWithAnIDOfAnotherLength`, `TestPreviousPageInARunOfTiesWithIDsOfTwoLengths`.
