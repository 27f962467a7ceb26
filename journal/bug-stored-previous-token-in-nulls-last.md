# A stored previous page token skipped rows without a time

- **Found by:** an independent test of stored tokens.
- **How it showed:** A source ends both orders with its rows without a time. A `previous_page_token` of format 3 from a page among those rows opened the last rows with a time, as it does in the release that issued it.
- **Cause:** The opposite order is not the reverse there. Current pages have no such token, but a stored one was not refused.
- **Fix:** The page is refused with `unsupported_order` if its anchor has no time and both orders of the source start with one.
- **Cost:** Up to two requests for a previous page of an earlier format among rows without a time.
- **Test:** `TestFormat3PreviousTokenInsideRowsThatEndBothOrdersSkipsNoRow`
