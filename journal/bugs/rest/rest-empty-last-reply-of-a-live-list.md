# A live list that ends with an empty reply was followed without end

- **Found:** An independent test of the change by which the engine reads sources with `orders_ties_by_id`. With an arrival at one request in ten, a walk of three pages took
  29 to 79 requests instead of 6. At one in two it did not end in 40 pages.
- **Cause:** The engine accepts an empty reply as the end only after several requests during which no row arrives.
- **Fix:** After a short reply, the connector asks for the next reply and reads the reply again, as it does under its own cursors.
- **Cost:** A short reply before the end, whose length is no usual limit (a multiple of 5 from 10 on), makes the API send the next reply twice.
- **Test:** `TestListThatEndsWithAnEmptyReplyEndsDespiteArrivals`, `TestOffsetListThatEndsWithAnEmptyReplyEndsDespiteArrivals`.

`paging.type: offset` had the same fault in earlier releases, and has the same fix.

The first form of the fix lost a last row, in offset lists and in ranges: a deletion emptied the next page, and an insertion restored the end of the repeated one. The repeated reply must now hold all the same rows.
It must also start the list, or be longer than before, or a reply from one row later must end with the same row. `TestDeletionAndInsertionAroundAnEmptyReplyEndNoOffsetList` and
`TestDeletionAndInsertionAroundAnEmptyReplyEndNoRange` cover that.
