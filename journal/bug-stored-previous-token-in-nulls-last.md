# Open: a stored previous page token skips rows without a time

- **Found by:** an independent test of stored tokens.
- **How it shows:** A source ends both orders with its rows without a time. A `previous_page_token` of format 3 from a page among those rows opens
  the last rows with a time, as it does in the release that issued it.
- **Cause:** The opposite order is not the reverse there. Current pages have no such token, but a stored one is not refused.
- **Fix:** Not attempted.
- **Test:** `TestFormat3PreviousTokenInsideRowsThatEndBothOrdersSkipsNoRow` is expected to fail.
