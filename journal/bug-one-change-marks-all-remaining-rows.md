# One insertion marked all remaining rows of a source without any order

- **Found by:** a test of the fix in bug-edit-around-a-deleted-anchor.md, which continued the same walks with dfc307c.
- **How it showed:** A row was inserted directly before the anchor, and 802 rows had `may_repeat` instead of 5. So they had after the second deleted anchor of a walk.
- **Cause:** Every count of marks was made unbounded, although only repeated predecessors need that.
- **Fix:** The count stays bounded if the position moves back by the anchor alone, at its expected index. The digest marks that row wherever it comes.
- **Cost:** None.
- **Open:** If predecessors come again, as after the deletion of the last two consumed rows, all remaining rows have the mark. A count would leave
  repeats unmarked after later insertions. To end the marks at the last repeated row, the token would need its hash beside that of the anchor.
- **Test:** `TestChangeThatRepeatsNoPredecessorMarksFewRows`. `TestChangeThatRepeatsPredecessorsMarksFewRows` is expected to fail.
