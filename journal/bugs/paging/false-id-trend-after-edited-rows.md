# Edited rows at the head of an unordered source passed for the position

- **Found by:** a random search in memory, with the changes of `workloads/live.yaml`.
- **Symptom:** After arrivals, and an edit of consumed rows shortly before the anchor, a descending source repeated hundreds of rows without `may_repeat`.
- **Cause:** A replay found the edited rows at the head. The ids after such a run show whether it has moved, but only one pair was compared. One
  time in 16, the next row matches the history by chance. Both ids of the pair then lay after the run, and kept their order.
- **Fix:** The order must hold over the last five rows of the run too.
- **Cost:** Such a page fails with `source_changed`.
- **Test:** `TestFingerprintCollisionAfterEditedPredecessorsContinuesNoIDTrend`.
