# A time order over many sources without `null_keys` outgrew its token

- **Found by:** an independent test of the merge and the token at their size limits.
- **How it showed:** 600 such sources behind a gateway were accepted, and refused for good after 550 rows. 30 of them beside a long query left so few bits for the bounds that a scan never advanced.
- **Cause:** The plan reserved 5 bits for a source that always keeps its continuation.
- **Fix:** It reserves the least continuation of each. Dropping those instead could lose a row without a time whose neighbor is deleted.
- **Cost:** The first page refuses a large time order with more than about 70 such sources, even if few of them have a match. With no other source, 100 are accepted and 140 are not,
  although the previous release read 260 sources of 12 rows to their end. A stored walk keeps its earlier reserve, so one that has outgrown its token stays refused.
- **Test:** `TestFrontierHoldsThePositionOfEveryScannedSource`.
