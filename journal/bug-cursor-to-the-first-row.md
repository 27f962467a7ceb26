# A cursor to the first row repeated rows

- **Found by:** an independent test of the paging core.
- **How it showed:** 4,300 rows came again without the mark.
- **Cause:** The token had lost the hash of the first row.
- **Fix:** It holds 16 bits of it, and a match is confirmed by a read. A full token reads the first row whenever a reply shares none with the one before it.
- **Cost:** 2 bytes for each source whose ids have no order.
- **Test:** `TestCursorToTheFirstRowOfAnOrderlessSourceRepeatsNoRow`. `TestCycleOfAnOrderlessSourceAmongSixtyRepeatsNoRow` is expected to fail. To recognize a jump to any of n consumed rows takes about 2n bits (loop-guards.md), and a token has 400 for each of 60 sources. The alternative is a replay for each page.
