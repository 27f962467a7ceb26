# The run-ahead cursor

## Problem
With opaque cursors and unordered ids, the bounded guards catch a long cycle only after rows have repeated. Floyd's
algorithm needs only a second cursor, but its textbook form compares row n with row 2n, and a source gives cursors only at
the ends of replies, which can be short, empty or of fixed size.

## Options
| option | outcome |
| --- | --- |
| Compare row n with row 2n | Rejected on paper: needs a row count and a skip in the cursor, reads fixed pages twice, and one deletion between the cursors breaks the alignment for good. |
| Any id that both replies share is a loop | Rejected on paper: on the first pages the two replies overlap legitimately. |
| Store the lead, and accept overlaps at that distance | Rejected on paper: a deletion changes the lead and gives a permanent false alarm. |
| **An id with a greater index in the ahead rows than in the main reply is a loop** | Chosen. It needs no count, and a deletion can only lower that index. |

## What failed
One call sends at most six ahead requests, so that empty replies cannot exhaust the timeout. If they do not reach twice the
main reply, the page is empty and only the ahead cursor moves.

- The first version forgot those rows at the next call. The property test hung: in a sparse cycle the ahead cursor never
  got far enough in one call, and the main cursor never entered the cycle. The cursor now carries the count.
- The second version reset that count at an empty main reply. Seed 221 then delivered a duplicate. The count now lasts
  until a row is yielded, and the main reply may not grow meanwhile.

## Cost
A walk of 10,000 rows with `max_page_size` 100, counted by `TestRunAheadCost`:

| limit | guard | requests | rows read | round trips |
| --- | --- | --- | --- | --- |
| 10 | default (computed) | 1,001 | 10,000 | 1,001 |
| 10 | run-ahead | 1,502 | 20,000 | 1,001 |
| 100 | default (computed) | 101 | 10,000 | 101 |
| 100 | run-ahead | 202 | 20,000 | 151 |

The whole cost falls in the first half of the stream, at three rows read for each one used, and most walks never leave that
half. A page takes one round trip while twice its limit fits in one reply, and two otherwise. A 24-byte cursor becomes 57
bytes, so 60 such sources no longer fit in one token. Hence it is off by default.

## Where the guard runs
It was a wrapper of the connector, which copied and parsed every row of the main reply again, ran the ahead cursor on a goroutine, and hid its requests from `limits`.
It now serves the reads of an iterator (`iterator/run_ahead.go`), so the driver sends each request. The pair is still one cursor, with the same bytes. Moving the ahead
cursor into the hint would spare the second cursors their own ahead reads, but a token does not say which of its cursors are pairs: only a hash of the source's settings does.
The reads of one source are accepted in order, so a second cursor whose ahead read takes two replies costs one more round trip than before.

## Limits
- The walk stops when the cycle is found, which can be before rows that precede the first repeat.
- After a refusal the ahead cursor has passed the bad link, and a repaired source looks the same from there. An error carries no new
  token, so each refused page [reads one lap of the cycle](../bugs/paging/run-ahead-refuses-a-repaired-source.md) to tell the two apart.
- The two cursors use different limits. A source that loops only at one exact cursor can let the ahead cursor through; the
  default guards still apply.
