# An edit of the rows before a lost anchor repeated rows without a mark

- **Found by:** a random search in memory, with the changes of `workloads/live.yaml`.
- **Symptom:** An edit moves the predecessors of the anchor to the head of an unordered source. The other consumed rows came again
  without `may_repeat`. The page lists the source in `unverified_sources`.
- **Cause:** A replay accepts the first run of predecessors. It marked few rows if the rows after a deleted anchor had moved with that
  run, or if arrivals had pushed the run to its expected index.
- **Fix:** Both cases mark 1,000 more rows. Of 16,000 random walks, 9 still had a violation, against 28 with 311a144. Those 9 were not traced.
- **Cost:** About 1,000 new rows have the mark when the anchor and earlier rows were only deleted.
- **Open:** More than 1,000 arrivals between the moved rows and the consumed ones outlast the marks. Marks without an end were not tried.
- **Test:** `TestEditAroundADeletedAnchorRepeatsNoRowUnmarked`, `TestArrivalsThatMaskAMoveOfThePredecessorsRepeatNoRowUnmarked`.
  `TestRepeatsAfterMoreThanAThousandArrivalsAreMarked` is expected to fail.
