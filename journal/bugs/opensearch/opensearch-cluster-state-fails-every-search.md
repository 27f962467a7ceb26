# An unavailable cluster state failed every search of an OpenSearch source

- **Found by:** an independent test of the fixes to the stores. No release had the bug.
- **How it showed:** With a field mapped as `keyword`, even a word search failed if `_cluster/state` timed out, lost its connection, or answered 429, 502 or 503.
- **Cause:** That request was part of loading the mappings, which every read needs.
- **Fix:** The state has its own cache, and only a search on such a keyword waits for it. That search still fails: a fallback would read other documents, so one token could give different pages of an interleave.
- **Cost:** While the cache is empty, each page of such a search sends its own request for the state.
- **Test:** `TestUnavailableClusterStateFailsOnlyDependentSearches`
