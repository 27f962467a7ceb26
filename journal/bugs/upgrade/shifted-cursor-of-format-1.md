# A cursor of token format 1 has shifted

- **Found by:** the project's review of positions.
- **Symptom:** a deletion before a stored bookmark made it skip a row.
- **Cause:** such a cursor directly follows the anchor, so no reply shows that it hides an offset.
- **Fix:** the first resume reads the consumed rows again. If the cursor still leads to its old index and the anchor no longer precedes that, the position is sought by a replay, which can end in `source_changed`.
- **Cost:** up to 128 full replies for each such source, on that page. A deeper cursor is always replaced by a replay, which takes recovering pages.
- **Test:** `TestDeletionBeforeADirectCursorHidesNoRow`
