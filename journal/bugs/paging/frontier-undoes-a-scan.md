# A scan at a frontier gave empty pages for ever

- **Found by:** an independent test of the merge and the token at their size limits.
- **How it showed:** Every page ended with `scan_limit`: with a match late in a run of ties, beside a failed source, and among times within one microsecond.
- **Cause:** A frontier rounds its bounds down and drops continuations, which could undo all that the page had scanned.
- **Fix:** A page without a row opens its next token before it ends, and goes on if that starts no later than itself. A failed source has its bound in the list of those behind, so that the others are not rounded by their distance from it.
- **Cost:** Such a page scans more than 120,000 rows, and each page that ends at that limit without a row encodes one more token.
- **Test:** `TestScanInARunOfTiesReachesItsMatch`, `TestScanOfTimesWithinOneMicrosecondAdvances` and `TestFailedSourceDoesNotStallTheScanOfOthers`.
