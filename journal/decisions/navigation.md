# Counts, start times and the previous page

All times are from one 32-core machine that ran other work, at a load average of 25 to 45, with sources 80 to 300 ms away.

## The previous page

A token only led forward, so a bookmark had no way back. Keeping earlier tokens in the token does not fit, and a stored history
is state. In a time order the watermark already divides the rows, so the previous page is a page of the opposite order from the
watermark, shown in reverse. It uses the same merge, streams and token codec; the state only says how to derive the reversed plan.

Only the watermark's source can be inside a run of ties. Its reversed position was the hard part:

| Option | Outcome |
| --- | --- |
| Read the run forward from its start, to the anchor | Not built. It costs the run's length on every page back. |
| A filter on ids around the connector | Not built. The id must stay in every later token, and may not fit. |
| The ties after the anchor, counted in the reply at hand | Built. It is exact and free if that reply shows the run's end. |
| Otherwise a search for the anchor, with the longest replies | Built. One round trip for each `max_page_size` ties. |
| The row's keyset cursor, in the opposite order | Built, as `ReversesCursors`. IMAP with folders cannot: its cursor follows all copies of a message in one direction. |

The first version left the sizes to the forecast of equal shares. `TestNavigationRoundTrips` counted the moves, of 121, that took
more than one round trip:

| Sources | Forecast | A whole page of each source if there are at most 12, or burstiness is 1.5 | The same from burstiness 1.25 |
| --- | --- | --- | --- |
| 60, distinct times | 1 | 1 | 1 |
| 3, ties of 60 | 121 | 0 | 0 |
| 60, ties of 15 | not run | 90 | 0 |

A turn over 60 sources takes 120 requests, half of them the one-row probe for rows without a time. Assuming such rows instead
would cost a second round trip at each source's end. Carrying the probe's result through a turn was not built.

The simulation failed 19 of its first 400 seeds. A source in which no row has a time answered that probe with "they come last" in
both orders, and its rows came twice. A forward walk never asks before it has seen a time.

`BenchmarkTimeOrderPage`, 60 sources, three runs: the token adds 1,010 characters to a page (the next token has 1,268), 38 KB to its
405 KB of allocations, and no source request. Its CPU time is within the noise: 1.25 to 1.45 ms against 1.23 to 1.32 ms.

## The count

An export with the rows thrown away would have been the least code, but its merge waits for the slowest source at every turn. The
count runs each stream on its own. 60 sources with 20,000 rows each, three runs:

| Method | Time, s |
| --- | --- |
| Export | 11.3, 11.1, 10.1 |
| Reading each source on its own | 2.8, 2.8, 2.8 |
| The same with projection | 2.7, 2.7, 2.4 |
| Own counts for 61 months, 12 in flight | 4.2, 4.2, 4.2 |
| Own counts, 32 in flight | 3.1, 3.0, 3.0 |

The guess that own counts are always faster was wrong at this size: they take about 80 requests where reading takes 20. They are
still used from 8 replies on, since they transfer no rows and their cost does not grow: 60 million rows took 4.5 s with 12 in flight.

Months are counted directly and must add up to the total. Subtracting cumulative counts would halve the requests, but on a live source
it moves rows between months unnoticed.

A checkpoint holds the months as one sum, because 60 histograms would take over 3 KB. The price is that a source that must be recounted
after a resume restarts the whole count.

With three counts of 100 million rows a source running, the median of 48 pages was 299, 291 and 295 ms against 291, 290 and 290 ms
alone, and the worst 594, 297 and 347 ms against 301, 297 and 298 ms.

## In the page

A count that reads every row is too costly to run for each opened bookmark, so only a new query starts one, for 20 s.

`scripts/test-web --measure`, preset `uniform`, the median and the worst of seven samples in milliseconds, with the driver's overhead:

| Action | 3,000 rows | 60 million rows |
| --- | --- | --- |
| Search, to "At least N" | 449, 486 | 443, 481 |
| From there to the total (12 counts in flight) | 471, 485 | 4,516, 4,753 |
| Click on the timeline | 391, 706 | 397, 683 |
| Go to a date | 398, 674 | 383, 418 |
| Previous from a date | 357, 659 | 352, 373 |
| Previous from a bookmark | 347, 389 | 372, 379 |
