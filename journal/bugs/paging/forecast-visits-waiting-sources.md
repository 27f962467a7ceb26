# An export of a large interleave spent its time on forecasts

- **Found by:** an independent test of the promises.
- **How it showed:** An export of 1,200 rows of 400 sources with the longest query took 11 s of CPU time, and paging them 0.2 s.
- **Cause:** Each source that ends starts a forecast of the read-ahead, which has thousands of rounds if few sources have a slot. Each round visited every waiting source.
- **Fix:** A forecast visits a source without a turn once. Its results are the same, and the export takes 0.3 s.
- **Test:** `TestForecastOfALongReadAheadVisitsWaitingSourcesOnce`.
