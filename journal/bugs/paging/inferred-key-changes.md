# A row with an unreadable time was lost or repeated when its neighbor changed

- **Found by:** the engine's fuzzers.
- **How it showed:** The row was missing after a deletion or at a `start_time`, or repeated without the mark. Seed 74007896 of `TestChangesAroundUnreadableTimes` gave a false `cursor_loop`.
- **Cause:** The row takes the key of the row before it, and the verifier treated that guess as a stated key. The seed was not traced on its own; it passes with the fix.
- **Fix:** Only a consumed tie after such a row proves it consumed. Otherwise it becomes a leading tie. After a change at the position, such rows are marked. An inferred key is no evidence of a loop.
- **Second reading:** A range with only rows without a time gave them as leading ties, and again as the tail. It now ends before them (`TestRangeThatHoldsOnlyRowsWithoutATimeRepeatsNone`).
- **Cost:** Marks on all later rows of that kind, and about 2 bytes of the token for such a source.
- **Test:** `TestUnreadableTimeWhosePredecessorChanges`, `TestUnreadableTimeAtAStartTimeIsDelivered`, `TestChangesAroundUnreadableTimes`.
