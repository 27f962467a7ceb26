# A timeout in the cluster shortened an exact count

- **Found by:** an independent test of the connectors on real servers, by reading.
- **How it showed:** With `search.default_search_timeout`, a count of 30,000 documents was 4,096. Only the clusters without search pipelines were affected, such as Elasticsearch.
- **Cause:** Those were counted with `_count`, whose reply has no `timed_out`.
- **Fix:** Every count is a search without hits, which refuses partial results.
- **Cost:** None is known.
- **Test:** `TestCountThatTheClusterCutsShortIsRefused`.
