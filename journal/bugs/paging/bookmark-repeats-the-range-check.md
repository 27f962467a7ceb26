# A bookmark repeated the check for omitted rows

- **Found by:** an independent test of [that check](ranges-omit-rows-without-a-time.md). No release has the bug.
- **How it showed:** The bookmark of a page on which a source with inexact ranges ends took 12 round trips instead of one.
- **Cause:** It reads such a source to its end to find new rows, which started the check.
- **Fix:** A stream that is read for a row list leaves the check out.
- **Cost:** None.
- **Test:** `TestBookmarkDoesNotRepeatTheSearchForOmittedRows`.
