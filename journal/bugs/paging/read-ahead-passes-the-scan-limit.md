# A stream read ahead far beyond the end of its page

- **Found by:** `TestSplitScanEndsItsPagesWhenEveryReplyIsEmpty`, which failed 5 of 60 runs under load.
- **How it showed:** A page that consumed 16 empty replies sent up to 2,050 requests while the merge waited for a CPU or for another source.
- **Cause:** The merge ends a page after 16 round trips without a match, but only the bound of 1,024 queued batches stopped the stream.
- **Fix:** The stream counts those round trips too, and pauses at the limit until the merge asks for another batch. An export consumes them all, and does not pause.
- **Cost:** None.
- **Tests:** `TestStreamDoesNotReadAheadBeyondTheScanLimit`, and the first test, both without a latency and with one.
