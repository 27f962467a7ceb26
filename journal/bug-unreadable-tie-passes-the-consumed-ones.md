# A tie with an unreadable time was lost when it passed the consumed ties

- **Found by:** the engine's fuzzers.
- **How it showed:** The row never came. Its source was listed as unverified.
- **Cause:** At the start of its run, it takes the key of the previous run, which counts as consumed.
- **Fix:** If the stream has consumed no such row, it counts as a tie, so the run starts again.
- **Cost:** Marked repeats of that run.
- **Test:** `TestUnreadableTimeAmongReorderedTies`. `TestSecondUnreadableTimeAmongReorderedTies` is expected to fail. A range returns any subset of the consumed rows of that kind before the run, so the token would need the hash of each. A gateway does not know whether its stream began at the first row, and does not apply the fix.
