# A time order over many sources without `null_keys` outgrew its token

- **Found by:** an independent test of the merge and the token at their size limits. Another found that the first fix refused searches that had worked.
- **How it showed:** 600 such sources behind a gateway were accepted, and refused for good after 550 rows. 30 of them beside a long query left so few bits for the bounds that a scan never advanced.
- **Cause:** The plan reserved 5 bits for a source that always kept its continuation.
- **Tried:** Reserving the longest minimal continuation of each refused 140 to 260 such sources on the first page, although their usual continuations fit.
- **Fix:** The sources keep their continuations while those fit. A full token then gives them up for 3 bits each, which the plan reserves, in this order:
  1. A source whose last consumed row has a time starts at the frontier. It delivers the rows without a time just before that point with `may_repeat`, since only a deletion can have moved them there.
  2. Any other starts there too, skips those rows, and is listed as unverified.
  3. A source that waits for the end of the order is read again there, with `may_repeat`. The next such source keeps its continuation, so that the walk advances.

  A source that has consumed nothing starts at its first row. Before, it started at the frontier, and lost a row without a time whose predecessor was deleted.
- **Cost:** Token format 7 has 3 more bits for each such source, behind a marker that keeps the payloads of format 6 valid (`TestFrontierOfFormat6WithScannedSourcesOpens`). The marks and the listing begin at about 260 sources with a short query.
- **Open:** In the second form, a deletion can still hide a row without a time. Its proof needs the count and the digest of the consumed rows, which do not fit.
- **Test:** `TestFrontierHoldsThePositionOfEveryScannedSource`, `TestTimeOrderOverManyScannedSourcesHasEveryRow`, `TestScannedSourceAtAFrontierKeepsARowWithoutATimeWhoseNeighborIsDeleted`,
  `TestScannedSourcesThatRestartAtTheEndOfTheOrderAdvanceByPagesOfOneRow`, and the expected failure `TestScannedSourceAfterARowWithoutATimeKeepsAnotherWhoseNeighborIsDeleted`.
