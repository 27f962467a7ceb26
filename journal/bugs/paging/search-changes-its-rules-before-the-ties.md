# A row without a time shortly before deleted ties refused its source for good

- **Found by:** new seeds of the random tests of the engine.
- **How it showed:** A source without `null_keys` lost the last consumed tie. Every search for the position failed, and the source got `source_changed` although it was at rest.
- **Cause:** A window with a row without a time does not trust the order of ids, so the search passed the point that the ids give. Its next window lacked that row, trusted the ids, and found that it had started too late.
- **Tried:** Giving up the ties after any two equal searches. Sources with a cycle then repeated rows instead of being refused.
- **Fix:** A search that has passed that point keeps its rules, and ends by delivering the changed ties again with marks.
- **Test:** The seeds 9001061 and 9006022 of `TestChangesAroundRunsOfHiddenTimes`.
