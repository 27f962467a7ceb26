# Previous was refused on an unchanged source with page numbers

- **Found by:** an independent test of the reader's fixes.
- **How it showed:** A false `source_changed`, if rows without a time start both orders and fill whole pages.
- **Cause:** A turn stores a replay in the range of those rows. A source that cannot select that range replaced the replay by an estimated offset, and a miss of that estimate counted as a failure of the stored replay.
- **Fix:** The estimate is an ordinary hint, so a miss starts a replay.
- **Cost:** None.
- **Test:** `TestPreviousPageOfUnchangedFixedPagesWithALeadIsNotRefused`
