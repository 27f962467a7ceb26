# Previous with `drop_sources` led to unmarked repeats

- **Found by:** an independent test of the paging core.
- **How it showed:** The next token of an empty previous page led to the start of a run of 3,000 ties.
- **Cause:** The guard that waits for the source of the watermark was off in an incomplete walk.
- **Fix:** The guard always applies. A previous page never passes over a failed source, so it cannot wait for ever.
- **Cost:** More `recovering` pages in that case.
- **Test:** `TestPreviousPageWithADroppedSourceLeadsBack`
