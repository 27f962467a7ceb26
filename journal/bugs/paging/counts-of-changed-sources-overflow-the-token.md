# The counts of changed sources overflowed a full token

- **Found by:** a review of the fix in journal/bugs/paging/insertions-exhaust-the-marks.md.
- **How it showed:** A search of 386 unordered sources, the most that the node accepted, had consumed 11 rows of each. Each source lost the last 9 of them.
  After 3,000 more rows, each request failed with `source_reconfigured`: "the positions of the sources exceed the size of a page token". `7bad3e9` does so too.
  In states that a test built, the token could also lose the cursor of the source whose turn it was.
- **Cause:** A position without a key stores a count of marks and a count of ties once it was moved back or restarted. The size bound reserves no space
  for either. The digest that ends the marks raised the first from 19 to 73 bits, at every level of detail.
- **Fix:** The minimal detail omits that digest. If the token is still too long, one source after another gives up both counts: its row count takes the value of
  its tie count, and the flag of a restarted source replaces its marks. The anchor and its expected index stay. The layout and the size bound are unchanged,
  since a larger bound would refuse searches that were accepted, and would not help stored tokens.
- **Cost:** A source with the minimal detail marks up to 1,000 more rows. One that gives up a count of marks marks all its remaining rows, and a count that
  resumes from such a checkpoint starts again. `rows_scanned` omits the rows by which such a source was moved back.
- **Not changed:** A position with a key takes 4 to 20 more bits after its ties were restarted. They come out of the 108 bits that the bound allows for its
  row count, tie count and key.
- **Test:** `TestWalkOfTheMostSourcesContinuesAfterAllLoseTheirAnchors`, `TestAcceptedPlanFitsAfterItsSourcesWereMovedBack`,
  `TestFullTokenOmitsEndDigestsAndKeepsItsMarkCounts`.
