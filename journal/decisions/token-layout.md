# Token layout

## Problem

4,000 characters hold 2,980 bytes of payload. Sixty 24-byte cursors with their headers take 1,523 of them. The query, the
pinned plan, the source names and every guard must fit in the rest, by construction.

## Options

**Reserve the worst case for everything.** Counted on paper: a 40-bit row count, a skip that can equal it during a replay, four
hashes, an epoch guard and a name come to about 55 bytes a source with the cursor, against 46 available. Sixty ordinary sources
would be deferred because of states that never occur together.

**Fixed narrow fields.** Twelve-bit hashes fit, but a false match then asks for confirmation on 1 reply in 1,000, which is 4% of
40-request scan pages, and a moved row cannot be searched for.

**Elastic (chosen).** Split the state into what the order depends on (row counts, gaps, the turn), which is small and always
kept, and what only saves time or sharpens a guard. The second kind is shed in a fixed sequence when the token would overflow:
hash bits, source names, and last the cursors themselves, since a row count and a replay can stand in for
any cursor. The size bound then needs only the last form to fit. That also covers a case that no reservation could: an operator
who raises `max_cursor_bytes` in mid-walk.

The first threshold for "every source gets a slot" assumed 20-bit row counts and 7-bit skips. It refused `newest` over 60 sources
with random 12-letter names and 60 different page sizes by 13 bytes. With the fallback behind it, 15 bits are enough.

The last form first omitted the epoch guard. The independent check then walked 68 sources past 6,000 duplicates of a 40-row
cycle without an error, so that form now keeps 24 bits of it and gives up the older reply start instead.

## Smaller decisions

- The plan is compressed once and carried verbatim, column by column, so a resumed page compresses nothing. The list of names
  is recognized by its bytes when it is the node's whole configuration.
- The token stores the field declarations that the query reads, not a hash of the pushed filter. A source can then gain a field
  or a pushdown without voiding bookmarks.
- Names are kept while they fit, because an error must name a source that is no longer configured.
- Cursors are packed by character, not decoded. Leading zeros, odd lengths and non-canonical base64 then need no special case.
- Time bounds were first stored on a binary grid. With times in whole seconds, every tied source had a bound slightly before its
  true time, so all had to be read before any row: 83% of pages took two round trips when sources took strict turns. Grids of
  seconds, minutes, hours and days made them exact. The first fix changed nothing, because `newest` mapped 0 ns to 999; negating
  the time properly brought it to 0%.
- A page is always computed from a token that was sealed and opened, also the first, so `page_token` reproduces it exactly.

## Not built

Rotating slots through the replay path. A replay costs the source as many rows as the walk has consumed from it, on every
rotation, which is quadratic.
