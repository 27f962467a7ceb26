# Open bugs of positions

The project's own reviews and fuzzers found these. Each test is expected to fail. Only the fixes under "Attempts" were built.

| Bug | Why it is open | Test |
| --- | --- | --- |
| A row whose time is edited to precede the position never comes. | A source where that row was inserted instead answers every later request alike. Both differ from an unchanged one only in the consumed part, whose n rows the token cannot name. | `TestRowWhoseTimeIsEditedToPrecedeThePositionIsDelivered` |
| After a start time, the rows of a source that has no time at all are left out. | See the proofs below. | `TestOnlyRowOfANullsLastSourceFollowsAStartTime` |
| In `oldest`, a row without a time that replaces all others of a REST source lacks `late`. | A source that has always had that row last in both orders answers alike, unless its end was read before. | `TestRowWithoutATimeThatReplacesAllOthersOfANullsLastSourceIsLate` |
| A match with an unreadable time ends Previous. | It ties with another neighbor in each direction, so among several sources the opposite order is not the reverse. The token would need both neighbors' keys. | `TestWalkTurnsAfterAnUnreadableTime` |

## Attempts

These changes were built together, run against the tests of `internal/engine`, and discarded.

- **Rows without a time after a start time.** Delivering them at the end passes the bug's test, but `TestNavigationSimulation` (seeds 83 and 94) then gets more rows than the walk has. A source that loses its times during the walk is handled (journal/bugs/paging/unread-source-loses-its-tail.md).
- **The missing `late`.** Treating the tail of every source that may sort nulls last as ambiguous passes the bug's test. But rows 0 to 8 replaced by row 10 answer as rows 0 to 8 and 10 do after losing 0 to 8. In the second history row 10 is unchanged, and must not be `late`.
- **Previous after an unreadable time.** Without the obstacle, row 3 appears on the pages on both sides of the turn. A second attempt turned only walks over one source, at the first match of the page. Of 104 previous pages, 13 lacked the row with the unreadable time.

## Proofs for sources with a key

This pair of histories answers every request after the change alike. Before the change they differ only in rows beyond the page, so only a read of the whole source for the first page could tell them apart, and no token could hold its result.

| Bug | First history | Second history | Conflict |
| --- | --- | --- | --- |
| edited time | Row 3 is unread, and its time is then set before the position. | Row 3 does not exist, and is then inserted with that time. | It must come in the first, and must not in the second, where it lies behind the position. |

journal/bugs/paging/edited-ties-hide-a-row.md, journal/bugs/paging/long-runs-of-unordered-ties.md and journal/bugs/paging/count-checkpoint-size.md have further proofs.

## Proofs for rows without a time

No setting says at which end a source sorts such rows. Let F be a source that sorts them first in `oldest`, and L one that sorts them last.

- **The only row, after a start time.** F and L each hold only row 9, which has no time. Every request has the same reply from both, so an engine
  gives the same walk for both. From a start time, that walk must lack row 9 for F (`TestNavigationSimulation`) and have it for L.
  The engine treats both as F, also without a start time, so its own order is consistent.
- **The missing `late`.** F and L each hold rows 0 to 8, all with a time. Between two pages, both gain row 10, without a time, and lose the others.
  Neither ever holds both kinds of row during a request, so all replies agree. Row 10 is behind the position in F and ahead of it in L, so one mark is wrong for one of them. It is delivered in both.

## Unreadable times after a start time

An independent test of navigation found that such a row changes its index. `TestUnreadableTimeKeepsItsIndexAfterAStartTime` is expected to fail.

Let source a sort row u, whose time is unreadable, at second 3, after a row at second 2. Let source b have row v at second 2. The order of token formats 1 to 5
ties u with the row before it, so the whole walk has u before v. A walk from second 3 must have u (`TestUnreadableTimeAtAStartTimeIsDelivered`) and must lack v.
No suffix of the whole walk does both. The choices are to lose u, to change the order of stored tokens, or to let the index differ. The engine does the last, and lists the source as unverified.
