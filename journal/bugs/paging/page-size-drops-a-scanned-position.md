# Another `page_size` lost rows of a large time order

- **Found by:** an independent test of the merge and the token at their size limits.
- **How it showed:** 22 of 659 rows were missing on complete pages. The source had no ranges, and a row without a time in its middle.
- **Cause:** A changed token was sealed before the plan was told which sources lack ranges, so the frontier dropped a continuation that no key replaces.
- **Fix:** The plan no longer holds that flag. The frontier asks the directory of the sources whenever it is sealed, and also keeps the continuation of a source that is not configured.
- **Test:** `TestFrontierKeepsThePositionOfASourceWithoutRangesAtEveryPageSize`.
