# An edit of the rows before a lost anchor repeated rows without a mark

- **Found by:** a random search in memory, with the changes of `workloads/live.yaml`.
- **Symptom:** An edit moves the predecessors of the anchor to the head of an unordered source. The other consumed rows came again
  without `may_repeat`. The page lists the source in `unverified_sources`.
- **Cause:** A replay accepts the first run of predecessors. It marked few rows if the rows after a deleted anchor had moved with that
  run, or if arrivals had pushed the run to its expected index.
- **First fix:** Both cases marked 1,000 more rows. Of 16,000 random walks, 10 still had a violation. In 9, more rows had arrived between the moved
  rows and the consumed ones than were marked. In seed 102462, arrivals had put an edited anchor at exactly its old index.
- **Fix:** No count bounds the arrivals, so all remaining rows are marked once the position has moved back to rows at another index. While the ids keep
  an order, or the times rise, the marks start only where that order breaks. The same applies to an anchor that a replay finds with other content and
  after another first row.
- **Cost:** In a source without such an order, a deleted or edited anchor together with a shift marks all remaining rows. So does any
  change that repeats the predecessors, since later insertions among them would use up a count.
- **Needless marks:** see journal/bugs/paging/one-change-marks-all-remaining-rows.md.
- **Ordered ids:** Such insertions keep that order, and used up the count. The marks end at a row instead, whose digest replaces that of the lost anchor.
  The token stores this as a count that earlier releases read as all remaining rows. If that row is deleted before it comes, all remaining rows are marked.
- **Rising times:** see journal/bugs/paging/insertions-exhaust-the-marks.md.
- **Test:** `TestEditAroundADeletedAnchorRepeatsNoRowUnmarked`, `TestArrivalsThatMaskAMoveOfThePredecessorsRepeatNoRowUnmarked`,
  `TestRepeatsAfterMoreThanAThousandArrivalsAreMarked`. The random search is `TestRandomChangesOfADescendingSource`.
