# A full previous page token lost rows without a time

- **Found by:** the project's own review, and reproduced by an independent test.
- **How it showed:** With a query within about 7 bytes of the longest that permits Previous, a source lost all its times after Previous. Its rows without a time never came.
- **Cause:** The token was offered without [the column](turn-discards-tail.md) that records which sources had times.
- **Fix:** The page has `no_previous_reason: token_size` instead.
- **Cost:** Those queries have no previous page in `oldest`.
- **Not reproduced:** A next page token at its last level lacks the same record. Queries up to the limit, over 2 and 60 sources, showed no such loss.
- **Test:** `TestFullTokenKeepsTheTailOfASourceThatLosesAllTimes`.
