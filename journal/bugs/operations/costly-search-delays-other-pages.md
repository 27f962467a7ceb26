# A costly search delayed the pages of other native sources by seconds

- **Found by:** an independent test of the limits.
- **How it showed:** Five expressions over 40 sources with rows of 200 KB took the pages of another source from 10 ms to 9 s, while one of two cores was idle.
- **Cause:** Large replies take turns at one gate, in the order of their arrival, and the holder of a slot matched its rows.
- **Fix:** A reply gives up that slot before a long match. Long matches have slots of their own, one fewer than the processors, and queue again after each millisecond. One search has at most that many
  entries in the queue, so it delays another by one slice. The same pages now take up to 10 ms. Serving the gate by class lost, because the first read of a costly search has the class of a page.
- **Cost:** On two cores, the expressions and wildcards of directories and mailboxes now use one.
- **Test:** `TestPageDoesNotWaitForTheMatchingOfOtherSources`, `TestLongMatchOfSmallRowsReleasesTheSlotOfItsParser`, `TestSearchWithManyStreamsLeavesSlotsForAnotherSearch`.
