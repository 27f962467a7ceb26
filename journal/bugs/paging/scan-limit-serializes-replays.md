# Replays beyond the scan limit ran one after another

- **Found by:** an independent test of the pause at the scan limit. No release has the bug.
- **How it showed:** After the long cursors of 12 sources with coarse ranges had expired, a resume took 370 round trips instead of 99.
- **Cause:** A token could not hold those cursors, so one page had to finish the replays. Each stream stayed paused after 16 replies until the merge waited for it.
- **Fix:** Once the merge passes the limit of one source, all streams continue.
- **Cost:** Such a page can read ahead by more than it consumes.
- **Test:** `TestReplaysBeyondTheScanLimitRunConcurrently`.
