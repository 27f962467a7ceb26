# A replaced OpenSearch index was searched with its old mapping (in part)

- **Found by:** an independent test of fixes to connectors.
- **How it showed:** After an index was created again with another analyzer or type, a search ended with 0 of 5 rows.
- **Cause:** A new index was recognized only by its name, until the next reload of the mappings.
- **Fix:** A request beside each search with a condition compares the UUIDs, and the search is retried if one differs. A replacement between the two requests goes unnoticed. A search reply has no UUID, and a check after it would add a round trip to every page.
- **Cost:** One more request for each such search, in the same round trip. It halves the searches that `requests_per_second` allows, and takes its own round trip if `max_concurrency` has no free slot.
- **Test:** `TestIndexReplacedUnderItsNameLosesNoRow`; `TestIndexReplacedBetweenItsCheckAndItsSearchLosesNoRow` is expected to fail.
