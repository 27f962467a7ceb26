# A count reported a long cycle as a change

- **Found by:** a review of the fix in journal/bugs/paging/moved-row-taken-for-a-cycle.md.
- **How it showed:** The cursors of an unordered source formed a cycle of 260 fixed pages. A count failed with `source_changed` instead of `cursor_loop`. Its last
  checkpoint had counted 7,870 of the source's 3,000 rows.
- **Cause:** A stream marks the rows of a cycle of over 128 replies before it refuses them, and a count ends its pass at the first marked match. The laps before that have no mark.
- **Fix:** After its last pass, the count reads on without counting, for up to four times the rows so far, and reports a loop that this shows. After `cursor_loop`, it discards the
  tally of an unordered source whose ids have no order.
- **Cost:** That read, before a source fails for which all remaining rows are marked. A repaired source is counted from its start, and so are the others if its
  earlier matches came from a checkpoint.
- **Test:** `TestCountOfALongCycleReportsTheLoopAndKeepsNoRepeat`.
