# One source with large fixed replies bounded the whole federation

- **Found by:** the runs at full size.
- **Symptom:** At twice the main load, the gateways of one source refused 19% of all pages.
- **Cause:** They copied, compressed and sent all 200 rows of 8 KB for a turn of 10.
- **Fix:** A gateway keeps and sends few rows beyond a stream's demand. [The decision](../../decisions/costly-sources.md) has the measurements.
- **Cost:** A page that needs more of such a source than its forecast sends a second site request, as it does for any other source.
- **Test:** `TestSiteSendsFewRowsBeyondTheTurnOfASourceWithLargeReplies`, `TestTrimmedRepliesChangeNoRow`, `TestFixedPageRetainsFewMatchesBeyondTheOnlyDemand`.
