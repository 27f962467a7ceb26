# A temporary failure of OpenSearch was reported as an invalid response

- **Found by:** an independent test of clients and connectors.
- **How it showed:** While an index was closed and opened 25 times, 37 walks failed with `invalid_response` and
  `HTTP status 404 (search_context_missing_exception)`. The request was not retried.
- **Cause:** A shard that closes between the query and the fetch phase loses its search context. Every status 404 counted as final.
- **Fix:** That exception is `unreachable`, and is retried. The same run then had no such failure.
- **Cost:** None.
- **Test:** `TestMissingSearchContextIsUnreachable`.
