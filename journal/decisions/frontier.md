# A frontier, a window and a catalog: 1,000 sources in one token

## Problem

A token reserved 137 bits for the position of each source in a time order, and 57 in the interleave. Its name and the hash of its settings took 24 bits each, and
a REST scope 14 more. So a search was refused beyond about 120 sources, or 280 in the interleave. 1,000 sources leave 23 bits each, and 12 beside a query of 100 addresses.

## Positions in a time order

A seekable source can resume at any key after its last delivered row and up to its next one. If its next row follows the watermark, that key derives from the
watermark and the source's rank. The token then holds only a [bound](bounds.md) for it.

| Question | Options | Choice |
| --- | --- | --- |
| Sources behind the watermark | One frozen frontier for each site; one for each source; the fewest keys of which each source's interval of valid keys holds one | The last. It needs no knowledge of sites, and it also covers the sources that catch up or were restarted, which would otherwise need a continuation each just when the failure has ended. |
| Where an unfiltered source starts | At its bound; at the frontier | At the frontier, which costs nothing and finds the rows that have arrived in between. |
| Where a scan starts | The same | At its bound, or no scan would advance. The least bound is stored exactly, and the source whose turn it is keeps its continuation, so every page advances. |
| The origin of the bounds | The watermark; the least bound | The least bound. Before the first row the watermark has no value, and bounds that are measured from it would be centuries wide. The sources that are behind have their own origin, so a long outage does not coarsen the others. |
| Returning to continuations when they fit again | Yes; no | No. Positions that are only keys always fit, so a walk would alternate between the two forms, and lose its estimates each time. |

The first version of the forecast asked each source whose bound precedes the horizon, for a number of rows that 2 bits of density select.
`TestResumeOfManySourcesAsksFewOfThemOnce` measured 200 pages of `newest` with it, on 300,000 rows with working hours and bursts. None took a second round trip.

| Sources | Requests a page | For each one needed | Rows for each one needed | Longest token |
| --- | --- | --- | --- | --- |
| 500, Zipf sizes | 34.5 | 1.34 | 8.7 | 1,087 |
| 1,000, Zipf sizes | 37.3 | 1.44 | 8.1 | 1,970 |
| 1,000, equal sizes | 59.9 | 1.48 | 9.0 | 1,895 |
| 1,000, 70% without a match | 31.2 | 1.94 | 8.6 | 1,106 |
| 1,000, 30% with dates only | 38.4 | 1.77 | 8.8 | 1,954 |
| 1,000, of which 20 sequential | 37.3 | 1.44 | 8.1 | 2,538 |

The requests meet the target of 2.5, and the rows miss that of 4.

### What failed

Running the engine's whole test suite with a frontier in every time order found two faults that the tests of 1,000 sources had not.

- A source with a known next row and a long run of empty replies lost its cursor on each page, and was refused with `cursor_loop`. The source whose turn it is now keeps its continuation while it is stalled.
- After `read_mode: sequential` was set in the middle of a walk, a start at a key passed the rows without a time that end the stream. They are now delivered, and such a source keeps its continuation.

The first test of too many failures never overflowed: with a query of 100 addresses, 700 failed sources shared so few keys that they fit.

## The interleave

A window reuses the slots of deferred sources, with no opening rows and a slot for every source. An early first turn for each source outside it would take a position each, so there is none.
The sources that have started keep their slots, which makes the window independent of the page size and of restarts.

| Change, on 1,000 sources of Zipf sizes | Pages of 200 with a second round trip | Requests for each one needed |
| --- | --- | --- |
| The forecast of small searches | 13 | 1.15 |
| The chance that a source ends is estimated without the waiting sources | 3 | 1.31 |

A page also asks the waiting sources that replace those without a match. With twice the expected number, 70% matchless sources took 2.51 requests for each one needed and no page
was late; with 1.5 times, 2.40 and one page.

## The catalog

| Option | Why not |
| --- | --- |
| One hash of each source's settings, with the plan built again from the present configuration | Any change would void the position, also a new field or page size. So would a release that adds a field to a connector. |
| Names and hashes in the catalog, and the other settings in the token | Differing page sizes, cursor sizes and pushdowns take 10 bits or more for each source, on paper. |
| **All settings that a plan pins, for any query** | Chosen. The token adds how the query was divided, which repeats among sources of one shape. Opening it needs no connector, and the rules for changed sources stay those of a small search. |

The catalog stores the methods and windows that a release has derived, and not the capabilities that they derive from, so a later release cannot change the order of a stored walk.

A resume still does some work for every source of the plan: it allocates about 1 kB for each. A source whose entry in the token's revision is that of the present
configuration skips the checks of its settings. Building the plan lazily was not tried.

### The settings behind a gateway

A source with a continuation stores the stream format of its replies, and one at a frontier did not. So another table or time field behind its gateway lost rows silently, and so did a
partition that a REST API began to refuse. 1,000 formats take 2,500 bytes.

| Option | Why not |
| --- | --- |
| A few bits of each format | It misses one change in 16 beside a long query. |
| One digest for each site | It cannot name the source, so one change would void 50 positions. |
| A sum of all formats, compared when the last source ends | It refuses only the last page, and names no source. |
| **Hashes in the printed entry, which the catalog pins and each stream sends back** | Chosen. It takes no space in the token. A stale entry now refuses its source in a new large search too. |

The partitions that a range covers are in no entry, so the token keeps the format of such a source, as it does for an entry without the hashes.

## Small searches

The formulas that decide methods and slots are those of format 5, so every search that it accepted keeps its plan and its order. Continuations are opaque bytes, which would cost
a kind, a length and a second row count for each source. The codec stores each of these in one bit when it is the usual one. The bound now holds for 268 million rows a source, where it held for 4 billion.
