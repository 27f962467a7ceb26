# A page of a time order scanned without a limit

- **Found by:** an independent test of the fixes of paging.
- **How it showed:** With two sources, one page scanned all 30,000 rows of one of them, where the previous release ended each page after 1,584.
- **Cause:** A page without a row went on until the least bound of its token had advanced. The bound of the other source was rounded down to a day, and so stayed the least.
- **Fix:** A consumed row of a source that keeps its position is progress. The bounds decide only for the sources whose positions a frontier drops.
- **Test:** `TestScanEndsAtItsLimitBesideARoundedBound`.
