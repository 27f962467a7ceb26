# Another `max_page_size` at a gateway reorders a bookmark (open)

- **Found by:** an independent test of the pinned settings.
- **Symptom:** A filtered interleave continued in another order. With 60 sources it repeated up to 433 rows, all with `may_repeat`. No row was lost.
- **Cause:** The interval of the progress markers follows `max_page_size`, a turn counts markers, and no position holds the interval.
- **Fix:** Not attempted. The interval takes 9 of the 16 bits with which a stream format detects changes that do lose rows. A hash of it
  would void the bookmarks after a change of a limit.
- **Test:** `TestInterleaveKeepsItsOrderAfterAChangeOfPageSizeAtAGateway`, expected to fail.
