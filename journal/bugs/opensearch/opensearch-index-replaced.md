# A replaced OpenSearch index was searched with its old mapping

- **Found by:** an independent test of fixes to connectors.
- **How it showed:** After an index was created again with another analyzer or type, a search ended with 0 of 5 rows.
- **Cause:** A new index was recognized only by its name, until the next reload of the mappings.
- **Fix:** A request after each search with a condition compares the UUIDs, and the search is retried if one differs. At first both were sent at once, which missed a replacement between them. A search reply has no UUID, so only a later request proves what it has read.
- **Cost:** None in round trips where the check is [part of the search's request](../../decisions/connector-round-trips.md#opensearch-the-check-of-the-uuids). Elsewhere it is one more request and round trip. A bookmark that is fetched by its ids needs no check.
- **Test:** `TestIndexReplacedUnderItsNameLosesNoRow`, `TestIndexReplacedBetweenItsCheckAndItsSearchLosesNoRow`, `TestInlineCheckDetectsAnIndexReplacedWhenTheSearchArrives`.
  `TestOpenSearchPageWithAConditionTakesOneRoundTrip` and `TestIndexCheckAddsARoundTripOnlyToASearchWithACondition` bound the cost.
