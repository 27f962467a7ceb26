# Insertions alone refused a position of an unordered source

- **Found by:** `TestPromisesHoldForAThousandSourcesWhileTheCatalogChanges`, in 1 of about 16 runs. It reported `source_changed` after row 6 of a source of 20 rows that had lost none.
  The record does not show the insertions of that run. Its workload inserts up to 40 scattered rows at once.
- **How it showed:** The page was refused after one insertion among 6 consumed rows and one directly after them, or after 30 insertions before them, also on 62fbb870. No row was lost.
- **Cause:** Insertions can give the same replies as a move of the consumed rows, so the engine cannot continue from the anchor. It restarted the source with marks only if 6 consumed rows
  were still consecutive and the token had their history. It refused a shift that exceeds the rest of the stream, and did not recognize a 16-bit anchor that had shifted by more than 4 rows.
- **Fix:** A search from the first row also restarts the source with marks if it finds the unedited anchor after its expected index and before its successor,
  and the shift accounts for all other rows among the consumed ones. The rules that accept an anchor are unchanged.
- **Cost:** Such a walk delivers the consumed rows again with `may_repeat`, as it did after `restart_sources`. So does a walk after a bulk move that gives the same replies.
- **Still refused:** A walk restarts a source only once, because it might otherwise never end. A row before the anchor can also have the successor's 16-bit hash by chance.
- **Rejected:** A restart after the search has passed the successor. `TestRandomCycleBeyondTheHistoryRepeatsNoRow` then got marks in place of `cursor_loop`.
  A restart without the test of the consumed rows made a source that shuffles each reply repeat rows, in `TestUnorderedSourceWithAnotherOrderInEachReplyRepeatsNoRow`.
- **Tests:** `TestInsertionsRefuseNoUnorderedPositionAtAnyDetail` and `TestInsertionsOnBothSidesOfAnEarlyUnorderedPositionRefuseNoPage`.
