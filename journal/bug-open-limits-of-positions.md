# Open bugs of positions

The project's own reviews and fuzzers found these. Each test is expected to fail. Only the fixes under "Attempts" were built.

| Bug | Why it is open | Test |
| --- | --- | --- |
| A row whose time is edited to precede the position never comes. | A source where that row was inserted instead answers every later request alike. Both differ from an unchanged one only in the consumed part, whose n rows the token cannot name. | `TestRowWhoseTimeIsEditedToPrecedeThePositionIsDelivered` |
| After a start time or a turn, rows without a time are left out if their source has lost all others. | The source then answers as one that never had a time, whose rows count as the oldest. To tell them apart, the first page would have to probe every source, and each turn would have to keep the results. | `TestRowsWithoutATimeOfAnUnreadSourceThatLosesAllOthers` |
| In `oldest`, a row without a time that replaces all others of a REST source lacks `late`. | A source that has always had that row last in both orders answers alike, unless its end was read before. | `TestRowWithoutATimeThatReplacesAllOthersOfANullsLastSourceIsLate` |
| A match with an unreadable time ends Previous. | It ties with another neighbor in each direction, so among several sources the opposite order is not the reverse. The token would need both neighbors' keys. | `TestWalkTurnsAfterAnUnreadableTime` |
| A deep walk with `run_ahead` stays refused after the repair. | A refusal carries no new token, so the check must fit in one request (run-ahead-cursor.md). | `TestDeepWalkWithTheRunAheadGuardContinuesAfterARepair` |

## Attempts

These four changes were built together, run against the tests of `internal/engine`, and discarded.

- **Rows without a time after a start time.** Delivering them at the end passes the bug's test, but `TestNavigationSimulation` (seeds 83 and 94) then gets more rows than the walk has. Take a source that always held only row 9, without a time, and one that held rows 8 and 9 and lost row 8 before its first request. They answer alike; row 9 precedes the start time in the first and follows it in the second. The case after a turn could be fixed with one more bit for each source in the token.
- **The missing `late`.** Treating the tail of every source that may sort nulls last as ambiguous passes the bug's test. But rows 0 to 8 replaced by row 10 answer as rows 0 to 8 and 10 do after losing 0 to 8. In the second history row 10 is unchanged, and must not be `late`.
- **Previous after an unreadable time.** Without the obstacle, row 3 appears on the pages on both sides of the turn.
- **The deep walk with `run_ahead`.** Without the bound of 128 replies the bug's test passes. Each page of a source that still loops would then replay the whole walk before it names the source, with no limit on its requests.
