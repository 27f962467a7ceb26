# Gateway: reporting progress without breaking the order

The [site request](site-request.md) has replaced the progress markers and the gateway cursors that this entry describes.

## Problem

A filter that keeps 1 row in 500 moves 13 to 20 MB for a page of 50. A gateway removes those bytes, but it also hides
the rows by which the engine ends a turn. Without a substitute, a source with no match holds the page for its whole
length.

## How progress is reported

| option | verdict |
| --- | --- |
| a scanned-row count in each reply | Not built. The turn rule would need the count before every row, and a second kind of limit in the protocol, the scan and the forecast. |
| a marker every Nth scanned row | Not built. A keyset cursor would have to carry a row count, and one deletion would move every later marker. |
| markers chosen by the hash of the id | Chosen. They are ordinary rows of a stable stream, so the merge is unchanged. |

A marker's id is the hash and not the row's id. No id of an unrelated record leaves the site. It also avoids a trap:
markers chosen by the low bits of a hash would all share the low bits that the engine's loop guards compare.

Markers are sent only on request, so an engine that calls the gateway as a plain native source gets no false row.

## Cursors

Every row gets a cursor, whatever the source has, because a cursor holds the whole scan position. The engine then
never reads a gateway's row twice, which matters more here than elsewhere: one row can stand for hundreds scanned.
The price is size. The row count, the skip and the loop guard add 26 bytes to an opaque cursor. Leaving the guard to
the engine would save 16, but its guards know the gateway's reply boundaries and not the source's, so a two-page cycle
could deliver a duplicate first.

## Where a reply ends

A deadline would suit a slow source, but the engine ends a page after 16 replies without a match and stores the last
reply's cursor, so a clock would reach the token. A reply ends after `max_scan_requests` source pages instead, and
`fedsearch check --gateway` measures the right value. The cost: a single source at 1 in 500 takes 3 requests a page.

## Marker density, window and compression

A fixed interval of 1,024 rows with the engine's window of 16 would make a turn 16,000 rows, which is 160 pages of
IMAP. The interval follows the source's page size instead.

`BenchmarkSparsePage` through the gateway: 200 ms links, 1 in 500, 15 pages, one run each on a busy machine. Each cell
is WAN bytes for 50 rows, and the median page. Each row changes one thing from the row above.

| variant | 10 sources, pages of 1,000 | 10 sources, pages of 100 | 10 and one with no match |
| --- | --- | --- | --- |
| no gateway | 19.5 MB, 629 ms | 13.4 MB, 3,639 ms | 20.8 MB, 622 ms |
| 2 markers a source page, window 16, `compression: auto` | 55 kB, 246 ms | 117 kB, 470 ms | 57 kB, 246 ms |
| **`compression: always`** (chosen) | 27 kB, 248 ms | 61 kB, 485 ms | 29 kB, 264 ms |
| 1 marker a source page | 26 kB, 241 ms | 49 kB, 664 ms | 27 kB, 283 ms |
| window 8 | 26 kB, 244 ms | 50 kB, 641 ms | 28 kB, 282 ms |

- `auto` was a wrong guess. Markers pull the mean row size down and cursors are not counted, so most replies were
  predicted to be small and went uncompressed.
- Fewer markers save up to a fifth of the bytes and cost a round trip with small source pages. The window stays at 16.
- Against uncompressed sources the gateway moves 220 to 720 times fewer bytes. Against gzip it is 150 to 190 times
  with pages of 1,000, and 67 times with pages of 100, where a match comes with 10 markers and their cursors. That last
  case misses the target of 100.

Dovecot, for a word in 1 message of 10: 1,435 ms and 7 requests a page directly, 479 ms and 1 request through the
gateway. The 280 ms above the round trip are spent on site, reading 500 and more messages.

## Measurements with token format 1

Pages of 50 rows over emulated links of 200 ms, with all parts in one process on a shared 32-core AMD EPYC machine;
one run each.

A word in 1 row of 500, which the sources cannot filter by; rows of 500 bytes; 15 pages
(`go test ./internal/service/gateway -run '^$' -bench Sparse -benchtime 15x`):

| sources | source page | WAN bytes for 50 rows: direct | direct with gzip | gateway | median page: direct | gateway |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1,000 | 13.6 MB | 3.7 MB | 25 kB | 5,308 ms | 495 ms |
| 10 | 1,000 | 19.5 MB | 5.2 MB | 34 kB | 629 ms | 234 ms |
| 10, and one with no match | 1,000 | 20.8 MB | | 35 kB | 622 ms | 238 ms |
| 10 | 100 | 13.4 MB | 4.1 MB | 71 kB | 3,639 ms (35 rows) | 636 ms |

Dovecot with 7,000 messages; median of 10 pages
(`scripts/test-connectors ./internal/service/gateway -run '^$' -bench IMAP -benchtime 10x`). Through the gateway each page
is one WAN request.

| query | direct | gateway |
| --- | --- | --- |
| `*` | 231 ms | 238 ms |
| one sender of 7 | 460 ms | 245 ms |
| a word in 1 message of 10 | 1,435 ms | 479 ms |
