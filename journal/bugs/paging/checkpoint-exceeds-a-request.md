# A count gave a checkpoint that no node accepts

- **Found by:** an independent test of the merge and the token at their size limits.
- **How it showed:** With 500 cursors of 1,800 bytes it had 1,208,465 characters, and got 413.
- **Cause:** Only a term report compared its checkpoint with the size of a request.
- **Fix:** Every count repeats the last checkpoint that fits.
- **Cost:** A count that resumes from it repeats the work since then.
- **Test:** `TestEveryCheckpointOfLongCursorsFitsInARequest`.
