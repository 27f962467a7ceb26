# One insertion marked all remaining rows of a source without any order

- **Found by:** a test of the fix in journal/bugs/paging/edit-around-a-deleted-anchor.md, which continued the same walks with dfc307c.
- **How it showed:** A row was inserted directly before the anchor, and 802 rows had `may_repeat` instead of 5. So they had after the second deleted anchor of a walk.
- **Cause:** Every count of marks was made unbounded, although only repeated predecessors need that.
- **Fix:** The count stays bounded if the position moves back by the anchor alone, at its expected index. The digest marks that row wherever it comes.
- **Cost:** None.
- **A moved successor:** An edit that moved the first unread row to the head marked the whole source. The marks end at the anchor if 12 predecessors are
  still attached to it, and the rows that are compared hold both. Ending them at an anchor that only an earlier read had shown was tried: in seed
  106942 of `TestRandomChangesOfADescendingSource`, a second edit had moved that anchor to the head, and rows repeated without the mark.
- **Open:** After the loss of several consumed rows, all remaining rows have the mark. Take one history that deletes the last k consumed rows, and one that
  moves them beyond every row that the page reads. Both give the same next token, and in the second those k rows need the mark wherever they come.
  To mark at most a share e of the other rows, the token needs k log2(1/e) bits, which no token has for every k. The layout holds one digest,
  so from k = 2 on, fewer marks mean repeats without one; more digests would move that limit. The same holds once an order breaks after a lost anchor, since any number of consumed rows can follow the break.
- **Tried:** Bounded marks unless the position has shifted, and none after an order breaks unless marks are pending. The two tests below passed, but four cases of
  `TestRowsThatMoveFromTheEndOfAFullReplyHideNone` repeated a row without the mark. Bounded marks where the stored cursor has led to the anchor made
  `TestMovedSuccessorBesideADeletionMarksFewRows` pass, and left a repeat unmarked in its other history, `TestPredecessorThatMovesToTheEndBesideAMovedSuccessorIsMarked`. Both were undone.
- **Test:** `TestChangeThatRepeatsNoPredecessorMarksFewRows`, `TestMarksAfterAMovedSuccessorEndAtTheAnchor`. Expected to fail: the deletion in
  `TestChangeThatRepeatsPredecessorsMarksFewRows`, and `TestOrderThatBreaksAfterADeletedAnchorMarksFewRows`.
