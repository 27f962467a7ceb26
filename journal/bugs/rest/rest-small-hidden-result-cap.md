# A hidden result cap of under 100 rows ends a REST walk

- **Found by:** a comparison of the manual's caveats and the list of known bugs with the known issues.
- **How it shows:** A sortable API that serves 50 of its 170 rows gives a complete walk.
- **Cause:** The end of a list is tested only from `minResultCap` rows on.
- **Fix:** A list of at least 10 rows is tested if it fills a reply or its length is a multiple of 5. A failed probe makes it unverified.
- **Cost:** A few requests at the end of such a list.
- **Test:** `TestHiddenResultCapBelowAHundredRowsIsRefused`, `TestSmallResultCapLosesNoRow`, `TestShortListIsServedWhetherOrNotItsProbesAre`.
- **Open:** Testing every length would at least double the requests of each short search, and so harm APIs with a quota.
  `TestUnusualResultCapWithinOneReplyIsRefused` is expected to fail.
