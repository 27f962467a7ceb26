# A tie that passed a key cursor was lost

- **Found by:** a new seed of `TestRESTExportAcrossChanges`, 5100138, in 8 of 20 runs.
- **How it showed:** An export lacked an unchanged row of a source whose cursors hold a hidden sort key of its ties.
- **Cause:** The keys of the last row of a reply and of an unread tie both moved before the cursor. The second read of each reply had the same rows,
  but the earlier one now ended with another cursor, which the tie followed.
- **First attempt:** If the second read of a reply ended with another cursor, the row after that cursor was read too. The test and 40 runs of the seed passed.
  It was undone, because a source whose cursors differ between equal requests pays that request at every join. Of about 3,900 generated unchanged
  sources on real nodes, 11 with short-lived cursors were then refused or gave endless pages, although `7bad3e9` read them.
- **Fix:** A join is read again if its earlier reply now ends with another cursor, while both reads of the later reply have given the same one. Those reads
  were already made, so a source that creates a cursor for each request pays nothing. The check passes after four retries, and so refuses no page.
- **Cost:** Such a source pays one request at the last join of its stream. One whose cursors hold the time pays a retry when a resume crosses a join of fixed pages.
- **Limit:** The move stays hidden if the cursors differ between all requests. The source is listed as unverified.
- **Test:** `TestTieThatPassesAKeyCursorIsDelivered`.
