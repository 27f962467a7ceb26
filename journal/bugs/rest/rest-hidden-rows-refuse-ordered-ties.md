# Open: rows that an API hides after its limit refuse a list with ordered ties

- **Found by:** an independent test that compared random REST APIs with 62fbb870.
- **How it shows:** The entry has `paging.type` `time` or `keyset`, `orders_ties_by_id` and no `paging.next`. With one row in five hidden, 13 of 100 walks were refused with `cursor_loop`,
  all among the half that declared the order. 62fbb870 read them. No row is lost, and a new search works without `orders_ties_by_id`.
- **Cause:** The engine proves the position of such an entry, and [advances by offsets](../../decisions/rest-positions.md). The API counts hidden rows in an offset, so the next reply repeats rows in every attempt,
  as that of a looping source does.
- **Considered:** The connector cannot correct an offset without reading the range from its start. Its own proof of ties, which 62fbb870 used, can lose a row in a long run.
- **Test:** The expected failure `TestScatteredHiddenRowsRefuseNoRangeOfOrderedTies`.
