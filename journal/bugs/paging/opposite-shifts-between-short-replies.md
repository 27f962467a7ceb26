# Opposite shifts between two short replies hid a row

- **Found by:** CI, where `TestRESTBackwardWalkAcrossChanges/11` failed. Its changes come with the requests, so they depend on the order of
  concurrent ones.
- **How it showed:** An unchanged row of an offset source with short replies was lost on a page that listed the source as unverified. The schedule of
  that run did not recur in 1,800 repeats. With other draws of the changes, the same source lost a row in 6 walks, and the sources of the seeds 13
  and 14, whose opaque cursors hide offsets, in 6 of about 4,000.
- **Cause:** After a short reply, a retry or a cursor that led back, the next reply can share no row with the window. Both were then only read again,
  as fixed pages are. A row that is deleted, restored and deleted before three of these requests passes that check.
- **Fix:** `confirmCut` then asks for the rows on both sides in one reply, which proves the join. If the source does not send them, both replies are
  read three more times, so that a loss takes nine opposite shifts. The failing test is unchanged.
- **Cost:** One or two requests at such a join, and six more if no reply spans it.
- **Left open:** No number of reads suffices for a source that sends one row at a time; the proof in
  [journal/bugs/paging/undone-shift-between-fixed-pages.md](undone-shift-between-fixed-pages.md) applies. The further reads are not made after a reply of one row
  to an opaque cursor and the greatest limit: they raised the mean of `TestScanCostWithUnevenTimes` from 8.4 to 14.4 round trips, for a bound of 10.
- **Test:** `TestOppositeShiftsBetweenShortRepliesHideNoRow`. `TestShiftThatRecursForEachReadOfOneRowHidesNoRow` is expected to fail.
