# A cursor to the first row repeated rows

- **Found by:** an independent test of the paging core.
- **How it showed:** 4,300 rows came again without the mark.
- **Cause:** The token had lost the hash of the first row.
- **Fix:** It holds 16 bits of it, and a match is confirmed by a read. A full token reads the first row whenever a reply shares none with the one before it.
- **Cost:** 2 bytes for each source whose ids have no order.
- **Test:** `TestCursorToTheFirstRowOfAnOrderlessSourceRepeatsNoRow`. journal/bugs/paging/cursor-beyond-the-history.md covers jumps to other rows.
