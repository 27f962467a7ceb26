# A position is a key

## Problem

Token format 1 stored a cursor and a hash of the last row. On a source that changed while a bookmark rested, that skipped rows
(a cursor that hides an offset, after retention), repeated them, lost the position for ever (the last row deleted), or replayed
thousands of pages (an expired cursor). Long cursors deferred 46 of 60 sources.

## Decision

The position is the key of the last row and the number of its ties; the cursor is a hint. A source that can sort by time and apply
a range is read that way in the interleave too, so it needs no cursor at all. A source without a key reads its last row again.

`TestPageCost`, 60 equal sources on a fake clock, for a later page of 50 rows:

| Case | Format 1 | Format 2 |
| --- | --- | --- |
| pushed, seekable | 5.0 requests, 50 rows | 5.1 requests, 55 rows; a token of 970 characters |
| pushed, no key, opaque cursors | 5.0 requests, 50 rows | **10 requests, 105 rows** |
| pushed, no key, fixed pages of 25 | one round trip | **37% of pages take up to three** |
| 1 in 500, no key | 1.5 rows for each needed | **2.9** |
| newest, seekable | 72 requests, 7.2 rows for each | 42 requests, 5.3 rows |

Sources without a key pay for the proof. An opaque cursor may hide an offset, and only a row that is read twice shows a shift, so a
second request fetches the cursor from before that row. Pages that share no row are verified by reading the earlier one again.

`maxLazySkip` is how far such a cursor may lag before that request is sent:

| Rows | First page | Later pages |
| --- | --- | --- |
| 0 | 74 requests | 10 requests, 105 rows |
| 4 (chosen) | 60 requests | 10 requests, 105 rows |
| 16 | 60 requests | 7.5 requests, 130 rows |

## The bookmark of a sparse page

Reopening a 1-in-500 page scanned about 37,000 rows again. Its `page_token` now holds the keys of its rows and the next token's
payload. `workloads/bookmarks.yaml`, one run on a busy machine: 63 rows and 35 requests a page, p99 309 ms, tokens of up to 3,308
characters.

- The next payload is stored whole, less the common prefix. A difference between states would be smaller, but sealing it again would
  have to give the same bytes.
- One request for each key needs no disjunction, but sends 50 requests to a single source. It was not built.
- A page at which a source ends has no hint, since people reopen the last page to see what has arrived.
- Time orders have none: their previous token needs the rows that the scan reads.

## What went wrong

- `scan` was meant to shrink, and grew from 2,080 lines to about 2,900. Split ranges are new, and unordered sources kept every old
  guard, because none could be weakened. Most faults that the fuzzers found were in the search for a position among ties.
- `loop_guard: run_ahead` is not the default for unordered sources. It reads three rows for each one used.
- Trusting the declared order of ids skipped rows on REST APIs that do not keep it. The digest of the ties is tried first, and the
  order only once 8 ties have shown it. A search that had passed ties before that point lost them; it now marks them.
- A gateway stopped after 16 replies, and so never reached the one open range of a split. The walk never ended.
- Rows that arrive between two probes of a bisection looked like a loop. A keyed stream now tries again.
