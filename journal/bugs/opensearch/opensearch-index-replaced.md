# A replaced OpenSearch index was searched with its old mapping

- **Found by:** an independent test of fixes to connectors.
- **How it showed:** After an index was created again with another analyzer or type, a search ended with 0 of 5 rows.
- **Cause:** A new index was recognized only by its name, until the next reload of the mappings.
- **Fix:** A request after each search with a condition compares the UUIDs, and the search is retried if one differs. At first both were sent at once, which missed a replacement between them. A search reply has no UUID, so only a later request proves what it has read.
- **Cost:** One more request and round trip for each such search. It halves the searches that `requests_per_second` allows. A bookmark that is fetched by its ids needs neither.
- **Test:** `TestIndexReplacedUnderItsNameLosesNoRow`, `TestIndexReplacedBetweenItsCheckAndItsSearchLosesNoRow`.
  `TestOpenSearchPageWithAConditionTakesOneRoundTrip` keeps the bound of one round trip, and is expected to fail.
  `TestIndexCheckAddsARoundTripOnlyToASearchWithACondition` bounds the cost.

## A failed attempt: one round trip
These were tried on OpenSearch 3.5.

| Method | Result |
| --- | --- |
| The UUID as the index of the request | Status 404. |
| A query for the UUID on `_index` | No match. `SearchIndexNameMatcher` compares only names. |
| `explain` and `profile` | The reply has no UUID. |
| `_msearch` with `max_concurrent_searches=1` and an invalid second query | Its `query_shard_exception` has each UUID. |

The last was not adopted. Every page would fail a query on every shard, and correctness would depend on the members of an error reply.
