# A source that gained its first time during a probe lost rows

- **Found by:** a new seed of `TestLiveSources`.
- **How it showed:** In `newest`, an unchanged row of a source without times never came.
- **Cause:** The first reply had no time. One row then gained a time, and `probeHiddenTimes` took it for a row whose time the source hides. The rows
  without a time counted as leading the source, so nothing was read after the last range.
- **Fix:** If that probe succeeds, the first row is read again. If it now has a time, the reply is discarded.
- **Cost:** One more request on the first page of a source that hides all its times.
- **Test:** the case "a first time while the first row is probed" of `TestLiveSources`.
