# An edit of the rows around a deleted anchor repeats rows without a mark

- **Found by:** a random search in memory, with the changes of `workloads/live.yaml`.
- **Symptom:** The anchor of an unordered source is deleted, and an edit moves the rows on both sides of it to the head. The other consumed
  rows come again without `may_repeat`. The page lists the source in `unverified_sources`.
- **Cause:** A replay accepts the first run of predecessors that the successor or an id in order follows. It takes the earlier index for deletions.
- **Fix:** None was tried, and the bug is open. It needs content hashes of the predecessors in the token, or marks to the end of the source
  after each lost anchor.
- **Test:** `TestEditOfTheRowsAroundADeletedAnchorRepeatsNoRowUnmarked`, which is expected to fail.
