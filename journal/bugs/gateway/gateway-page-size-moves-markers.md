# Another `max_page_size` at a gateway reordered a bookmark

- **Found by:** an independent test of the pinned settings.
- **Symptom:** A filtered interleave continued in another order. With 60 sources it repeated up to 433 rows, all with `may_repeat`. No row was lost.
- **Cause:** The interval of the progress markers follows `max_page_size`, a turn counts markers, and no position holds the interval.
- **Fix:** The printed entry holds that size as `marker_page_size`. The plan of a filtered search stores it in an optional last column, and
  each request sends it. The markers of an unchanged gateway are the same with and without it, so earlier releases can ignore the column.
- **Cost:** A few bytes of the token. Entries must be printed again; a search that began with an older entry has no record of the size.
- **Test:** `TestInterleaveKeepsItsOrderAfterAChangeOfPageSizeAtAGateway`.
- **Later:** The [site request](../../decisions/site-request.md) has no markers. `TestInterleaveUnderAnEntryWithoutMarkerPageSizeKeepsItsOrder` has such an entry, and passes.
