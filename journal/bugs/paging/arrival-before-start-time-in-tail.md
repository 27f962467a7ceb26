# An arrival before the start time blocked a walk among omitted times

- **Found by:** a new seed of `TestChangesAroundRunsOfHiddenTimes`.
- **How it showed:** After a start time, a walk had consumed only rows whose times the source leaves out. A row from before the start time arrived directly after them, and the page failed with `cursor_loop`.
- **Cause:** Any value below the start time counted as consumed, so it seemed to lead back.
- **Fix:** If no value was consumed, such a row moves the position back to the start time.
- **Cost:** The rows without a time can come again, marked.
- **Test:** `TestChangesAroundRunsOfHiddenTimes`, seed 130000858
