# Insertions among repeated rows exhausted their marks

- **Found by:** a test of the fix in journal/bugs/paging/edit-around-a-deleted-anchor.md.
- **How it showed:** The position of an unordered source with rising times and no order of ids had moved back. 50 rows were then inserted among those that
  were to come again, and the last of these lacked `may_repeat`.
- **Cause:** The marks were a count. The position's one digest was needed for the lost anchor, so it could not name the last marked row.
- **Fix:** `Repeats.EndDigest` names that row. Until it comes, the count is 1,000 higher. Every row that had the mark before still has it.
- **Cost:** About 9 bytes of the token while such marks last, and 1,000 needless marks if that row is deleted first. The digest is packed into the stored count,
  which an earlier release reads as all remaining rows.
- **Open:** Over 1,000 insertions. A history that deletes the last marked row, and one that inserts n rows before it, answer alike for n rows. So any
  bound leaves a repeat unmarked, and no bound marks the rest of the source after one deletion.
- **Test:** `TestInsertionsAmongRepeatedRowsLeaveNoneUnmarked`, `TestMarksEndAfterTheLastMarkedRowIsDeleted`, `TestMarkCountKeepsItsEndDigest`, and
  `TestChangesAroundThePosition` without its allowance for this bug. Expected to fail: `TestOverAThousandInsertionsAmongRepeatedRowsLeaveNoneUnmarked`.
