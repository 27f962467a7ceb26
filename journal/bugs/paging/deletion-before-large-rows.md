# A deletion before large rows blocked a walk

- **Found by:** an independent test of the paging core.
- **How it showed:** The last delivered row was deleted, and the next had 70 KB. Every retry of the token failed with `source_changed`. Rows of 6 KB did the same after 11 consumed ties. 4153d1c served the page.
- **Cause:** A reply keeps only 64 KiB of the matches before the index at which it expects the position. The reader noticed the missing match and asked again, but derived that index from the same count of ties each time.
- **Fix:** The reader remembers the hash of the first new row, and the next reply keeps its matches from that row on.
- **Cost:** One repeated request in that case.
- **Test:** `TestDeletionBeforeLargeRowsKeepsThePosition`.
