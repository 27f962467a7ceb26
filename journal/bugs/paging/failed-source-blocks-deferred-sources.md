# One failed source blocked all deferred sources

- **Found by:** an independent test of the paging core.
- **How it showed:** With `allow_incomplete`, a walk stopped with `unavailable` after 5,841 of the 17,700 rows of 59 healthy sources.
- **Cause:** A failed source kept its slot, so no source had a turn.
- **Fix:** If no source has a turn, the first healthy deferred source gets it. A token always has room for the cursor of that source.
- **Cost:** The token may omit the failed source's cursor, which is then found again like an expired one.
- **Test:** `TestFailedSourceDoesNotBlockDeferredSources`
