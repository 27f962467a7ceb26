# A row without a time joins the leading rows

- **Found by:** seed 81000713 of `TestChangesAroundRunsOfHiddenTimes`.
- **Symptom:** an unread row without a time was lost, with no sign.
- **Cause:** all earlier rows with a time were deleted, and so was the last leading row, whose hash the token holds. The unread row then passed for a leading one.
- **Fix:** leading rows count as consumed only if that last one or a smaller key follows them. Otherwise they are delivered, with `may_repeat`, when the ties of the position have changed.
- **Cost:** a probe of up to 1,000 rows when a reply has leading rows and shows neither delimiter.
- **Open:** more than 1,000 leading rows, since an unbounded probe would be repeated on each page of a replay. After a start time or a turn the check is off, because the leading rows may lie outside the walk.
- **Test:** that seed, `TestOmittedTimeOutlivesAllEarlierTimes`, `TestOmittedTimeOutlivesTheEndOfTheLeadingRows` (its last case is expected to fail), `TestOmittedTimeAfterAStartTimeOutlivesAllEarlierTimes` (expected to fail).
