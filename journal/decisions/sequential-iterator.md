# The cursor reader and the sequential iterator

## The problem

Packages `scan`, `position`, `verify` and `unordered` followed cursors with a goroutine for each source. They tried to recover the position of an
unordered source after any change, by marking up to 1,000 rows, or all remaining ones, and they inferred a time for a row that had none.
[The iterators](iterator-interfaces.md) have no goroutine and no inference.

## The design

- One cursor reader sends the requests of every stream that is not a keyset. A *proof* finds the position in the replies. There are three: for keys, for
  keys with rows that lack one, and for an anchor, with or without ordered ids.
- An anchor is accepted in four cases, which `anchor_locate.go` lists. Any other change beside it fails the page with `source_changed`. After a restart the
  ledger drops the repeats, so the marks that the old reader guessed are no longer needed.
- Changes between requests can imitate any loop. A source is refused with `cursor_loop` only if four further reads with fresh cursors lead back too.
- The rows without a time of an undeclared source keep their index in the position. Only the merge ranks them: last once a row with a time has preceded
  them, and last in `newest` if the source shows no time in its first and its last 100 rows.
- A position without a key takes 2 bytes beside its row count, or 6 with its neighbors. An offset needs no hint, since the row count gives it.

## Fixed pages

Two fixed pages share no row, so both are read twice, which took a second round trip. A resume that ends near the end of a page now makes the first reads,
and stores the hashes of the two adjacent rows. The next resume makes the second reads together. The figures are counts of `TestPageCost`, on a simulated clock.

| Sources | Pages above one round trip, without and with it | Requests a page |
| --- | --- | --- |
| 20, without a key, fixed pages of 30 | 66.9%, 0% | 10.0, 8.4 |
| without a key, page numbers | 66.2%, 0% | 11.6, 8.3 |
| `newest`, page numbers | 40.7%, 15.2% | 21.7, 20.8 |
| 60, fixed pages of 25, cursors of 24 bytes | 57.9%, 57.6% | 12.9, 14.1 |

In the last case the token has no space for a second cursor, so the first reads are wasted.

## Shifted offsets and expired cursors

A position whose offset has shifted learns a margin, and its later requests start that many rows earlier. A miss reads one reply around the expected
index before a bisection starts. An anchor is sought in the same way before a search, whose replies share no row: with one row
expiring before each request, a search missed it in 24 of 60 walks, and now none of 400 does. The first shift of a position still takes a second round trip, since an overlap on every request would cost each static source rows.

An expired opaque cursor takes a replay, whose requests depend on each other. An iterator has no clock, so it cannot replace a cursor before it expires.
The workloads `purged-logs`, `batch-imports` and `metered-apis` have these cases.

## What failed

| Attempt | Result |
| --- | --- |
| A row without a time is merged where it stands | In `newest`, such a row came directly after its source's oldest row, and before newer rows of other sources. The check of the promises refused that order. |
| A recovering page drops the cursors of the other sources to store its search | Each of them then needed a replay of its own. |

## Refusals of live sources

`fedsearch workload run --seed 4242 workloads/live.yaml` ran once on each release, on 8 cores of a busy machine. Neither history had a violation. d9fd47e2 had 721 refused or incomplete pages in
14,673 resumes, with 398 restarts. f936703a had 1,006 in 15,195, with 557 restarts.

The excess came from [positions after the first row](../bugs/paging/only-consumed-row-refuses-a-source.md), which no longer fail.
