# A slow unfiltered list failed every filtered search of a REST source

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** A search that dfc307c answered at once failed with `timeout`.
- **Cause:** The sample that tests a `pushdown` declaration used up the timeout of the request.
- **Fix:** The sample is abandoned after a third of the timeout, and then skipped for one to two minutes.
- **Cost:** Such an API delays one search by that third in each period, and its declaration is not tested.
- **Test:** `TestSlowSampleDoesNotFailAFilteredSearch`
