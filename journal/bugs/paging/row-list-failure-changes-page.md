# A failed row list gave a second complete page for one token

- **Found by:** an independent test of a cluster under faults, after the promise check had seen it once.
- **How it showed:** While a source answered 503 to the requests of a row list, the bookmark gave a complete page with an inserted row.
- **Cause:** After the second failure of the list, the merged page was served whatever the failure was. In a walk with a dropped source that happened after the first.
- **Fix:** If the merged rows differ from the list and the failure is one that can end, the page is refused by name, or is incomplete with `allow_incomplete`. A lasting rejection of those requests still falls back to the merge, since the bookmark would otherwise never open.
- **Cost:** Such a bookmark is refused until the source recovers.
- **Test:** `TestFailedRowListGivesNoOtherCompletePage`
