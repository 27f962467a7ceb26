# Keyed streams: the range iterator and the keyset iterator

## The problem

Package `scan` read a keyed stream with a goroutine for each range, inferred where a source sorts its rows without a time, and kept 52 fields for each
source. [The iterators](iterator-interfaces.md) have no goroutine and no inference. The rows, their order and the requests had to stay as they were.

## The design

- The rules of [the verifier](verifier.md) became the keyed proof, and [the splitter](range-planner.md) was ported with its constants.
- Rows without a key are one run of ties with the least or the greatest key, by `null_keys`. A source without it has another proof.
- A keyset that starts at a time, or turns around, is read by ranges. Its cursor could carry the start instead, but a range omits the trailing segment, and IMAP
  needs the digest of its movable ties. So one iterator has that logic.
- The ranges of a round are answered in a fixed order. One that needs a further reply goes to the end of that queue, so that the second requests of all ranges
  are in flight together. A batch may then be ready without a new reply, which `BatchQueue` tells the driver.

## Measurements

All figures are counts on a simulated clock, against ee9c3372, before [the horizon](horizon.md) changed the forecast.

| Test | Before | After |
| --- | --- | --- |
| `TestUnevenFederations`, 7,614 next pages: requests, late pages | 10.4, 1.71% | 10.4, 1.63% |
| `TestScanCost`, 60 sources: requests a page | 555.9 | 555.9 |
| `TestScanCostWithUnevenTimes`, dates without a clock: requests, round trips | 566.9, 13.4 | 588.4, 11.8 |
| `TestPageCost`, `pushed`: characters of the token | 960 | 874 |

`TestWalksKeepTheRecordedOrderAndCost` holds the rows and the requests of the old reader for 168 walks over 20 kinds of source. All rows were equal at its first run.

## What failed

| Attempt | Result |
| --- | --- |
| A spacing with 2 bits of mantissa in the token, rounded down | Ranges came out up to a fifth too narrow. A scan of even times took 435 requests and 4.7 round trips a page, against 395 and 3.8 with 6 bits. |
| The end of a parallel range as the lower bound of the stream | A scan covered more in a page, but one walk took 1.86 times its request bound, against 1.53. A row that arrived in an empty range came out of order without `late`. |
| A spacing for streams without ranges | The merge took them for scans by key: 8 to 19% more requests in a time order. |
| A spacing of 1 for a reply that only has ties | An overflow was split into empty ranges: 2% more requests with runs of 120 ties. |
| Ending a range at `Demand.Horizon` | Such a reply shows neither the next key nor the end of the source. [Limits won](horizon.md). |
| A keyset position with a count and an anchor only | An unread row that replaced a deleted one before the anchor was lost, in a token without the cursor. It has a digest again. |
| Rows without a time are the trailing segment of every keyset | A partitioned REST source reports a refused mailbox by such a row, in the middle of its stream. A marked one now stays where it is. |

## Late pages inside runs of ties

Once a run exceeded 32 consumed ties, the next page first fetched a cursor and then its rows. It now reads the run from its start once more if one reply holds that, and
gets the cursor beside it. In the interleave of 18 sources with runs of 260 and 1,700 ties, the late pages fell from 8.3% to 4.0% of 897, and none of the rest is due to a
seekable source. Fetching the cursor a page earlier took those of `oldest` only from 1.2% to 1.0%, and was not kept.

## The second requests that remain

A next page of an uneven time order sends 6.7 requests, of which 0.68 are parallel ranges beyond a full reply, 0.25 follow-ups, and 0.41 second requests that move an
opaque cursor of a source without ranges. Letting that cursor lag further trades requests for rows:

| Lag in a time order | Such requests | Rows for each one needed, 60 equal sources without ranges |
| --- | --- | --- |
| **4 rows** | **0.41** | **7.2** |
| 12 rows | 0.28 | 10.5 |
| 32 rows | 0.20 | 19.1 |

The probe for rows without a time is sent beside a range, once in a walk, and only for a source whose `null_keys` is implied or whose connector supplies the keys.
Deferring it to the end of the walk would save that request and cost the last page a round trip. That was not built.

Inside a long run of ties, an expired cursor still costs a replay of the run. A seek by `id` would avoid it, but no source declares a range on its ids.
