# Rows whose times a source leaves out were taken for its tail

- **Found by:** new seeds of `TestChangesAroundRunsOfHiddenTimes`.
- **How it showed:** Rows were lost with no sign (seeds 82001148, 83000150, 91002721, 91008913, 92004364), or a page stayed refused with `source_changed` (91001396, 91007199).
- **Cause:** There were four. The filter of the tail omits such rows. A stream that had consumed only its tail knew no unread key by which to leave it. A bisection passed the inserted times that show the mistake. Leaving the tail counted as a failure of the stored replay.
- **Fix:** Rows that a range returns and that filter omits lead the stream. Every time is unread if only the tail was consumed. A bisection stops before the last consumed time. Leaving the tail ends the stored replay.
- **Cost:** Up to two requests a walk and some bytes of the token, for a source that sends no time.
- **Test:** `TestSourceThatOmitsEveryTimeLosesNoRow`, and those seeds
