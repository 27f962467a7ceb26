# 100 rows without a time ended a walk

- **Found by:** an independent test of the paging core.
- **How it showed:** A walk ended as complete after 350 of 700 rows. With cursors it failed with `cursor_loop`.
- **Cause:** The engine took 100 such rows for the end of the stream.
- **Fix:** They end it only if the source's end follows, or a range shows no later time. Without ranges the engine looks 1,000 rows ahead. The position keeps the least unread key, and leaves the tail if such a key follows.
- **Cost:** Up to 1,000 rows and one range more where the tail begins, and a look ahead for each reply inside such a run.
- **Test:** `TestLongRunOfOmittedTimesEndsNoWalk`
