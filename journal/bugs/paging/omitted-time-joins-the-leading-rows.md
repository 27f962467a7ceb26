# A row without a time joins the leading rows

- **Found by:** seed 81000713 of `TestChangesAroundRunsOfHiddenTimes`.
- **Symptom:** an unread row without a time was lost, with no sign.
- **Cause:** all earlier rows with a time were deleted, and so was the last leading row, whose hash the token holds. The unread row then passed for a leading one.
- **Fix:** leading rows count as consumed only if that last one or a smaller key follows them. Otherwise they are delivered, with `may_repeat`, when the ties of the position have changed.
- **After a start time:** the anchor delimits the leading rows instead (seeds 91006903 and 91008280).
- **Further causes:** a stored replay took rows after the delimiter for leading ones (seed 91008506). The hash was not recorded if one batch passed several keys, which caused needless repeats (seed 91002855 of `TestChangesAroundThePosition`).
- **Cost:** a probe of up to 1,000 rows when a reply has leading rows and shows neither delimiter. A replay through more takes one more request a reply, and may read them all again at their end. In doubt, leading rows that precede the start time come with the mark.
- **Test:** those seeds, `TestOmittedTimeOutlivesAllEarlierTimes`, `TestOmittedTimeOutlivesTheEndOfTheLeadingRows`, `TestOmittedTimeAfterAStartTimeOutlivesAllEarlierTimes`, `TestReplayThroughALongLeadTakesLinearRequests`
