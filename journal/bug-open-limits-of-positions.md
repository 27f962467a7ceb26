# Open bugs of positions

The project's own reviews and fuzzers found these. Each test is expected to fail. The fixes were weighed on paper and not built.

| Bug | Why it is open | Test |
| --- | --- | --- |
| A row whose time is edited to precede the position never comes. | A source where that row was inserted instead answers every later request alike. Both differ from an unchanged one only in the consumed part, whose n rows the token cannot name. | `TestRowWhoseTimeIsEditedToPrecedeThePositionIsDelivered` |
| After a start time or a turn, rows without a time are left out if their source has lost all others. | The source then answers as one that never had a time, whose rows count as the oldest. To tell them apart, the first page would have to probe every source, and each turn would have to keep the results. | `TestRowsWithoutATimeOfAnUnreadSourceThatLosesAllOthers` |
| In `oldest`, a row without a time that replaces all others of a REST source lacks `late`. | A source that has always had that row last in both orders answers alike, unless its end was read before. | `TestRowWithoutATimeThatReplacesAllOthersOfANullsLastSourceIsLate` |
| A match with an unreadable time ends Previous. | It ties with another neighbor in each direction, so among several sources the opposite order is not the reverse. The token would need both neighbors' keys. | `TestWalkTurnsAfterAnUnreadableTime` |
| An unordered source that loses its anchor and the rows before it fails with `source_changed`. | No remaining row is known to be consumed. Only a restart is safe, and `restart_sources` does that on request. To go on from the 16 bits of the next row would lose rows at each chance match. | `TestUnorderedSourceKeepsItsPositionAfterLosingItsLastRows` |
| A token of format 1 trusts its cursor once. | Only a replay from the first row could check it. That would refuse the bookmarks whose anchor was deleted and whose cursor is right. | `TestDeletionBeforeADirectCursorHidesNoRow` |
| A deep walk with `run_ahead` stays refused after the repair. | A refusal carries no new token, so the check must fit in one request (run-ahead-cursor.md). | `TestDeepWalkWithTheRunAheadGuardContinuesAfterARepair` |
