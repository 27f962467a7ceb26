# The deletion of old OpenSearch indexes failed pages

- **Found by:** an independent test of the check for replaced indexes.
- **How it showed:** While 20 daily indexes were deleted in sequence, a search over a 200 ms link ended in `unreachable`. With 60 clients, one deletion failed 11 pages. dfc307c failed none.
- **Cause:** The check took a missing index for a replaced one. Each deletion failed every attempt in flight, which exhausted the retries of a read or the source's retry budget.
- **Fix:** If an index is missing, the check reads the aliases and data streams. It fails only if a new index has a name from the cached mapping.
- **Cost:** One more request and round trip for each search with a condition, from a deletion until the next reload of the mappings (every 20 s).
- **Test:** `TestDeletedIndexFailsASearchOnlyIfANewIndexHasItsName`
