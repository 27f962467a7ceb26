# A token of 0.7.0 misses two kinds of change (open)

- **Found by:** a review of what the new pins cannot cover.
- **Symptom:** Such a search continues under the new rules, with no sign, after `document_dates: false` or a gateway's `markup: false` is removed. The same holds for any change at a gateway
  to a source that it has not read yet, and then also for a new search under an entry of 0.7.0.
- **Cause:** The token holds the same plan whichever value the setting had on its first page. Once the file and the entry are replaced, nothing else holds the earlier value.
- **Why it is open:** A sign would have to go to every stored search with the default settings, and so to all healthy ones. Pinning the value when this release first opens the token, as it does for
  file limits, guards only the later tokens and not the bookmark itself.
- **Test:** `TestEarlierTokenNoticesThatMarkupIsTurnedOn`, `TestSearchUnderAnEarlierEntryNoticesAChangeOfAnUnreadSource`.
