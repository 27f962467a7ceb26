# A long list of numbers failed an OpenSearch source

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** A list of 1,100 numbers got `invalid_response`.
- **Cause:** Each number became a range clause, and the cluster allows 1,024.
- **Fix:** A condition that would exceed 1,000 range clauses is left to the engine.
- **Cost:** Such a list reads every document that the other terms leave.
- **Test:** `TestListOfNumbersBeyondTheClauseLimitIsSearched`.
