# A short cycle among consumed rows repeated them without the mark

- **Found by:** an independent test of the core, with `loop_guard: run_ahead`.
- **How it showed:** A cycle of two rows arose behind the position between two pages. Both came again before `cursor_loop`.
- **Cause:** The ahead cursor had already passed them, so only the history could tell. It is compared with runs of eight rows, and eight rows of a
  shorter cycle are no run of the history.
- **Fix:** If a row recurs within that run, the first lap is compared. A match starts the replay for a duplicate candidate.
- **Cost:** A needless replay if an insertion repeats a row there and the lap matches the history by chance.
- **Test:** `TestShortCycleAmongConsumedRowsRepeatsNoRow`.
