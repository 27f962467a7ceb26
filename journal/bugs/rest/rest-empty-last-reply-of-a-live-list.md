# A live list that ends with an empty reply was followed without end

- **Found:** An independent test of the change by which the engine reads sources with `orders_ties_by_id`. With an arrival at one request in ten, a walk of three pages took
  29 to 79 requests instead of 6. At one in two it did not end in 40 pages.
- **Cause:** The engine accepts an empty reply as the end only after several requests during which no row arrives.
- **Fix:** After a short reply, the connector asks for the next row and reads the reply again, as it does under its own cursors.
- **Cost:** An API that lowers every limit and has no other sign of its end gets one more request for each reply.
- **Test:** `TestListThatEndsWithAnEmptyReplyEndsDespiteArrivals`.

`paging.type: offset` behaves in that way in earlier releases too. It loses no row, and ends once the arrivals pause.
