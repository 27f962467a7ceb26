# Open bugs of positions

The project's own reviews and fuzzers found these. Each test is expected to fail. Only the fixes under "Attempts" were built.

| Bug | Why it is open | Test |
| --- | --- | --- |
| A row whose time is edited to precede the position never comes. | A source where that row was inserted instead answers every later request alike. Both differ from an unchanged one only in the consumed part, whose n rows the token cannot name. | `TestRowWhoseTimeIsEditedToPrecedeThePositionIsDelivered` |
| After a start time or a turn, rows without a time are left out if their source has lost all others. | The source then answers as one that never had a time, whose rows count as the oldest. To tell them apart, the first page would have to probe every source. | `TestRowsWithoutATimeOfAnUnreadSourceThatLosesAllOthers` |
| In `oldest`, a row without a time that replaces all others of a REST source lacks `late`. | A source that has always had that row last in both orders answers alike, unless its end was read before. | `TestRowWithoutATimeThatReplacesAllOthersOfANullsLastSourceIsLate` |
| A match with an unreadable time ends Previous. | It ties with another neighbor in each direction, so among several sources the opposite order is not the reverse. The token would need both neighbors' keys. | `TestWalkTurnsAfterAnUnreadableTime` |
| A deep walk with `run_ahead` stays refused after the repair. | A refusal carries no new token, so the check must fit in one request (run-ahead-cursor.md). | `TestDeepWalkWithTheRunAheadGuardContinuesAfterARepair` |

## Attempts

These four changes were built together, run against the tests of `internal/engine`, and discarded.

- **Rows without a time after a start time.** Delivering them at the end passes the bug's test, but `TestNavigationSimulation` (seeds 83 and 94) then gets more rows than the walk has. Take a source that always held only row 9, without a time, and one that held rows 8 and 9 and lost row 8 before its first request. They answer alike; row 9 precedes the start time in the first and follows it in the second. A turn keeps what the walk has recorded (bug-turn-discards-tail.md).
- **The missing `late`.** Treating the tail of every source that may sort nulls last as ambiguous passes the bug's test. But rows 0 to 8 replaced by row 10 answer as rows 0 to 8 and 10 do after losing 0 to 8. In the second history row 10 is unchanged, and must not be `late`.
- **Previous after an unreadable time.** Without the obstacle, row 3 appears on the pages on both sides of the turn. A second attempt turned only walks over one source, at the first match of the page. Of 104 previous pages, 13 lacked the row with the unreadable time.
- **The deep walk with `run_ahead`.** Without the bound of 128 replies the bug's test passes. Each page of a source that still loops would then replay the whole walk before it names the source, with no limit on its requests.

## Proofs for sources with a key

Each pair of histories answers every request after the change alike. Before the change they differ only in rows beyond the page, so only a read of the whole source for the first page could tell them apart, and no token could hold its result.

| Bug | First history | Second history | Conflict |
| --- | --- | --- | --- |
| edited time | Row 3 is unread, and its time is then set before the position. | Row 3 does not exist, and is then inserted with that time. | It must come in the first, and must not in the second, where it lies behind the position. |
| falsely declared ties | The run is `1 … 199 0`, and becomes `0 1 … 199` after 8 rows. | The run is `1 … 199`, and gains row 0. | The same. A restart with marks would serve both, but would repeat the run after each arrival in an honest source whose times are dates. |

Two more are limited by the 3,000 bytes of a token.

- **A moved tie in a long run.** A mark on exactly the k consumed of n reordered ties needs log2(n choose k) bits, which is about n at the middle of the run. Without them, each page must read all k again to see whether the run has changed. That is done up to 10 replies; beyond them the walk would be quadratic.
- **The checkpoint of a count.** Times span 120,000 months, and each can have rows or none, so some tallies need 120,000 bits. A longer checkpoint is accepted and gives the right count.

## Unreadable times after a start time

Such a row ties with the row before it. If that row precedes the start time, it ties with the start time instead, so its index among several sources differs from that in the whole walk. The source may sort it on either side of the start time, and an inexact range returns it in both cases. So it is delivered, and its source is listed as unverified.
