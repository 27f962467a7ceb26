# A shift between two replies made ordered ids pass for text

- **Found by:** new seeds of the random tests of the engine.
- **How it showed:** A healthy source with `ordered_by: id` and replies of one row got `cursor_loop` for good between the ids 982 and 1012.
- **Cause:** Insertions before a hidden offset had put the id 60 after 534. That is the bytewise order, so the position gave up the order by value.
- **Fix:** Two replies that break the order by which ids are compared count as consecutive only if fresh reads reproduce them.
- **Cost:** Up to eight requests, once in a walk, if the ids of a source first show their bytewise order between two replies.
- **Test:** The seed 9015873 of `TestChangesBeforeMostRequests`.
