# A search by address on Dovecot exceeds two round trips

- **Found:** A second reading of the raised bounds of `TestRoundTripsOfWarmMailboxes`. A page takes 3 round trips instead of 2; in `newest`, the first takes 4 and the last 5 instead of 3.
- **Cause:** Dovecot's SEARCH misses some encoded addresses, so the connector downloads the header fields. Pages without a filter are unchanged.
- **Open:** The server's search would lose those matches again.
- **Test:** `TestPageOfASearchByAddressTakesTwoRoundTrips` keeps the strict bound, and is expected to fail.
