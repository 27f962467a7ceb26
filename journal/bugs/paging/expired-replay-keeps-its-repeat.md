# An expired replay left a row classified as a repeat

- **Found by:** the generator of `TestChangesInDeferredSources`.
- **How it showed:** `cursor_loop` for a changing, unordered source without a loop.
- **Cause:** A replay that checked a possible repeat missed the anchor and passed that row. Its cursor then expired, and the next replay started with that result.
- **Fix:** The check starts again with the replay.
- **Cost:** None.
- **Test:** Seed 220000612 of that test.
