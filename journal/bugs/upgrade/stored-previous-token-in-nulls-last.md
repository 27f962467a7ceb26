# A stored previous page token skipped rows without a time

- **Found by:** an independent test of stored tokens, and a test of the first fix.
- **How it showed:** A source ends both orders with its rows without a time. A `previous_page_token` of format 3 from a page among those rows opened the last rows with a time, as it does in the release that issued it. The first fix refused that token. It missed the token of an empty last page, and also refused a correct token once the rows without a time had been deleted.
- **Cause:** The opposite order is not the reverse there.
- **Fix:** If both orders of the source start with a time, the backward stream reads its tail first and returns it as leading rows. The rows with a time follow.
- **Cost:** Two requests for a previous page of format 3 among rows without a time. Opaque cursors reach the tail by a replay of the source.
- **Test:** `TestFormat3PreviousTokenInsideRowsThatEndBothOrdersSkipsNoRow`
