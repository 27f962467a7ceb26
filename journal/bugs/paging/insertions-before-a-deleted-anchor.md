# Insertions before a deleted anchor used up the marks

- **Found by:** a test that applied random changes around the position of an unordered source.
- **How it showed:** In a source with rising ids, up to 40 consumed rows came again without `may_repeat`.
- **Cause:** The position moved back before the insertions. Without the anchor, their number was unknown, and the marks counted only the rows given up.
- **Fix:** The marks reach at least to the successor, if the replay has read it.
- **Cost:** The inserted rows have the mark too.
- **Open:** If the successor is unknown or deleted, the marks can still run out, as in journal/bugs/paging/edit-around-a-deleted-anchor.md.
- **Test:** `TestInsertionsBeforeADeletedAnchorLeaveNoRepeatUnmarked`.
