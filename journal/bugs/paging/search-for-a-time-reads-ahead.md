# The search for a row with a time read pages that it did not need

- **Found by:** an independent test of the fixes of paging.
- **How it showed:** A walk in `newest` over 60 sources with page numbers, whose last rows have no time, took 19,111 requests. The previous release took 9,210.
- **Cause:** The search demanded 10 windows at once. Its iterator planned all those pages and their second reads, which were then sent one at a time.
- **Fix:** It demands one window at a time. That walk takes 13,072 requests, and the rest is the cost of [the search itself](untimed-row-delays-its-source.md).
- **Test:** `TestSearchForATimedRowReadsNoPageAhead`.
