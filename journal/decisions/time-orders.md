# Time orders

## Problem

A page of `newest` over 60 evenly mixed sources takes rows from 34 of them, a random number from each, and must see one row past
the page in each. One round trip at p99 means that all of about 40 requests must be long enough.

## Forecast

Ranks of the sources' next rows are used instead of their times, so that nights and weekends do not matter. A model of random
mixing opens about 42 sources, but sources that take strict turns need 50, so the token also learns how often a source repeats.

`TestPageCost`, 1,490 pages of 50:

| cursors | requests a page | rows for each row delivered | pages above one round trip |
| --- | --- | --- | --- |
| keyset | 41.6 | 4.39 | 0.54% |
| offset | 41.6 | 5.23 | 0.54% |
| opaque, checkpoint whenever rows are being read twice | 67.1 | 6.31 | 0.67% |
| and only if the source is likely to deliver; shares from 96 rows, not 32 | 62.8 | 6.16 | 0.54% |
| **and also before any row is read twice** | 75.8 | 5.84 | 0.54% |

An opaque cursor only marks the end of a reply, and the last row of a reply is never consumed here. The checkpoint is a second
request that ends at the row where the page is expected to. The last variant was chosen because it meets the target of 6 rows; it
pays with requests. A source that can give a cursor for each row should declare `cursor_type: keyset`.

## Not built: seeking by time

Pushing `time <= T` instead of a cursor would give opaque sources the figures of offsets, and no expiry. But a run of equal times
(a date without a clock) needs the source's cursor as well as the time, 37 bytes where 24 are available, and sources disagree on
where rows without a time sort, so the filter could drop them silently.

## Rows without a time

If `newest` starts with such rows, the source either has no others, and they belong at the end, or sorts them as its newest. The first
version read 1,000 rows ahead to tell, and refused a source with more. One row of the opposite order answers it for any number.

## What remains

A sparse engine filter in a time order takes two round trips at the median and four at p99 (1 in 500; 3.5 rows fetched for each
row needed). A match seen in mid-window leaves too few rows in that reply to reach the end of the page. `forecast.md` has the horizon that replaced this, and the rules for bursts.
