# `regex(".*word.*")` blocked a source

- **Found by:** an independent test of queries and matching.
- **How it showed:** One file of 2 MB without a line break gave `overlong_page`.
- **Cause:** The passage of a shortened row was the whole greedy match.
- **Fix:** The passage is the first 4 KiB of that match which match too. An expression that needs more than `max_row_bytes` of text is still refused.
- **Test:** `TestLongMatchOfAGreedyExpressionFitsInARow`
