# Searches with a long query took a node above its memory limit

- **Found by:** an independent test of the overload guards.
- **Symptom:** 96 concurrent pages of 700 addresses over 60 sources behind a gateway took a node of 512 MiB to 583 to 840 MiB.
- **Cause:** Each source request encodes the filter, and no lease covered that. A request to a gateway also held its uncompressed
  body while it waited for a compressor, and then a buffer of the same capacity.
- **Fix:** Pages, exports and counts lease the estimated size of each pushed filter. At most one gateway body for each core is
  uncompressed at a time. The same load peaked at 475 MiB.
- **Cost:** Fewer pages of a long query run at once.
- **Test:** `TestPagesOfALongQueryLeaseTheMemoryOfTheirFilters`.
