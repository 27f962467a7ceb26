# A gateway that changes nothing but speed

The [site request](site-request.md) has replaced the progress markers and the gateway cursors that this entry describes.

## Problem

Through a gateway, `~kickback` and `*back` missed attachments, `export --originals` wrote no file and reported success,
and there was no previous page, start time or scope. 60 gateways did not fit in a token in a time order.

All of it had one cause. The engine's entry listed only the names and types of the fields, so the engine planned for a
generic native source. It kept every term that the native protocol cannot express, the gateway never saw those terms, and
the connector, which reads an attachment only for a filter that needs it, left the text out.

## How the query reaches the gateway

| option | outcome |
| --- | --- |
| send the query's text, and bind it on site | Not built. Constants and aliases on the engine's entry would not bind there, and a token pins the schema that its query was bound to. |
| send the engine's residual filter as a hint | Kept for entries without `upstream`. It finds the attachments and an older gateway ignores it, but every candidate row crosses the WAN. |
| describe the source in the entry, bind to its true schema, and send the whole filter | Chosen. The gateway divides the same filter with the same function as a node would. |

The true pushdown of each field matters even though the gateway applies everything: it decides whether a phrase also reads
the address fields, and how leniently a value is read.

Two tests keep a capability from being forgotten. `conformance.Run` runs each connector's suite again through a gateway,
and compares rows, counts, both directions, records and originals. `coverage_test.go` fails when a struct or the set of
interfaces in package `source` grows. It did so at once, for `Capabilities.Notices`.

## Reading by ranges

A gateway's cursor holds a whole position, 34 bytes for a seekable source, which the token cannot shorten. The engine now
reads such a gateway as a seekable source. Previous pages, start times and bookmarks by key then need no code of their own, so
locators that the gateway would invent for these sources were not built.

`BenchmarkSeekableSource`: 200 ms links, 15 pages of 50, one run each on a shared machine. Each cell is the median page, the
WAN requests and the WAN bytes of a page.

| search | by the gateway's cursors | by ranges | by ranges, with the reader before the verifier |
| --- | --- | --- | --- |
| 1 in 500, 1 source, pages of 1,000 | 517 ms, 3.0, 12 kB | 484 ms, 3.0, 12 kB | 234 ms, 4.3, 16 kB |
| 1 in 500, 10 sources, pages of 1,000 | 248 ms, 9.9, 15 kB | 252 ms, 10.0, 16 kB | 223 ms, 10.0, 16 kB |
| 1 in 500, 10 sources, pages of 100 | 674 ms, 31.3, 42 kB | 677 ms, 31.1, 45 kB | 229 ms, 66.3, 68 kB |
| pushed, 10 sources | 209 ms, 8.3, 10 kB | 209 ms, 8.8, 11 kB | 205 ms, 8.8, 12 kB |

So ranges cost a forward page nothing, and gain it nothing. The earlier reader took the gateway's short replies for its capacity,
and split a scan into parallel ranges. The last column shows what a planner that did so again would gain.

A bookmark gains most. On Dovecot with 40,000 messages, a word in an attachment of 1 message in 97, `newest` and a 200 ms link, the
second page reopens in 209 to 213 ms with one request, by locators. The second release took 9.9 to 10.6 s (three alternating runs
on a shared machine).

Three things had to hold:

- **A range is not a term.** If the gateway applied a bound that its source applies coarsely, it would reject the matches
  beyond the bound and still send the markers there, and the engine would pass those matches. Suppressing such markers
  would instead stall the merge on a user's own time bound. So bounds are flagged, travel in a member of their own, and are
  only pushed.
- **Markers need true ids where ids order ties.** With hashed ids the order is no proof. The first version sent true ids but
  left the reader distrusting them, and 4 of 200 random backward walks then showed wrong rows inside long runs of ties.
- **A walk keeps what it began with** when its entry is printed again: the division of its filter, its cursor size, and hashed
  marker ids where they are anchors.

A source without ranges keeps its cursor if that fits. Otherwise a time order stores only its key, and the gateway scans from
the start for each page. That is slow in a deep, sparse walk, and the alternative was a refusal.

## Slow scans

A node times out a source on silence, but a gateway bounded its whole reply, 16 source pages, by 4 s. A source that answers in
300 ms therefore worked directly and failed behind a gateway. Ending the reply by a clock would put the clock into the token.
The gateway sends whitespace instead, and only while bytes arrive from its source, so a hung source is still silent.

## Bookmarks of the first release

The stored samples failed for 119 tokens, all made by the first release through a gateway. The interval of the markers was half
of the scan window, and the second release had shortened that window by one row, for the anchor. So other rows became markers.
The interleave counts markers, which changed its order, and a time order used one as an anchor, which was then missing.

A cursor's format hash now says which interval its walk has. A source that has no cursor yet gets the old interval if the
request has `any_order: false`, which only a walk of token format 1 sends.
