# An unreadable time after a page made its previous page wrong

- **Found by:** an independent test of previous pages.
- **How it showed:** Among the leading rows without a time of an unchanging source, Previous gave the last of those rows, marked `may_repeat`.
- **Cause:** The backward replay passed a row with an unreadable time. That row ties with its neighbor against the order of ids, so the stream gave up
  the order that locates a turned position.
- **Fix:** A row with an inferred key that precedes the key of the position is no evidence against that order.
- **Cost:** None.
- **Test:** `TestUnreadableTimeAfterThePageDoesNotChangeThePreviousPage`.
