# Four deletions in one run of REST ties left the bookmark refused

- **Found:** An independent test of the reader of one source.
- **Cause:** The fourth lost position in a run was taken for an API that reorders it.
- **Fix:** With `orders_ties_by_id` the engine compares the ids. Otherwise the page is refused only if overlapping replies disagree now.
- **Cost:** At least four requests for each restart after the third.
- **Test:** `TestRepeatedDeletionsInALongRunKeepTheBookmark`.
