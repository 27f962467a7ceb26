# One deletion between two fixed pages lost a row

- **Found by:** seed 7720390 of `TestChangesBeforeMostRequests`.
- **How it showed:** An unchanged row was missing. The source was listed as unverified, but no two shifts had cancelled each other.
- **Cause:** A resume records where two pages meet, so that the next resume needs only their second reads. If the same resume went on to the later page, it compared that record with the read that had made it.
- **Fix:** A reader does not trust a page end that it has recorded itself.
- **Cost:** Such a resume reads the earlier page once more.
- **Test:** That seed.
