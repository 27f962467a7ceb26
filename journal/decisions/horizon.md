# The horizon: whom the next page of a time order asks

## Problem

With 60 uneven sources a next page of a time order sent 12 requests where its rows needed 4, and fetched 7 rows for each one needed. The forecast
knew each source's next key and its share of the rows. It could not know that one source fills the whole page, so it asked every source that might be needed.

## Design

A page ends with rows that it has read and not delivered. With the heads of the other sources they prove a *horizon*, up to which the next page is full.
The token stores it, and for each source with a head before it the greatest number of rows that the source can supply: about 10 bits each, and only if
there is space. The next page asks only those sources, and reads about one more page of the busy ones, which proves the horizon after it. A wrong horizon,
as after deletions, costs a second round trip and never a row.

## Measurements

All figures are counts on a simulated clock. "Uneven" is the 5,099 next pages of 50 rows in the time orders of `TestUnevenFederations`, for which a plain reader sends
4.0 requests. "Equal" is the case `newest` of `TestPageCost`, where 34.1 sources deliver a row. "1,000" is the case `Zipf` of `TestResumeOfManySourcesAsksFewOfThemOnce`.
A cell has the requests of a page, the rows fetched for each one needed, and the late pages.

| Option | Uneven | Equal | 1,000 |
| --- | --- | --- | --- |
| Before; at 1,000 sources, a horizon without counts | 12.1, 7.3, 1.3% | 41.9, 5.5, 0.07% | 38, 8.2, 0.25% |
| Horizon and counts, with the same budget of spare rows | 6.6, 4.4, 1.0% | 38.8, 6.7, 0 | 41, 8.8, 0.5% |
| That, with 30% of the spare rows, and 70% of the rows by density | 6.6, 4.3, 1.3% | 38.9, 4.6, 0.07% | 42, 5.5, 3.8% |
| That, with 10% and 50% | 7.1, 4.3, 1.8% | 38.9, 4.6, 0.07% | 44, 5.0, 17% |
| A range that ends at the next horizon in place of a limit (commit 412d255b) | 6.8, 4.2, 0.9% | 42.0, 4.3, 0 | 55, 4.3, 0.25% |
| The same for every source that is asked for 4 rows or more | 6.8, 4.2, 0.9% | 42.1, 4.3, 0 | 143, 3.3, 0.25% |
| **Counts; a quarter of the spare rows unless the walk has seen bursts; bounds raised past the horizon** | **6.7, 4.5, 1.0%** | **38.9, 4.6, 0.07%** | **40.5, 5.6, 0** |

- A range that ends at a time is safe against bursts, but its reply does not show the source's next key. A sparse source is then asked again and again
  for nothing. Requests cost the sources more than rows do, so limits won.
- A token rounds bounds down, so the merge read some sources only to order them. Raising the bound of an unlisted source past the horizon took
  the late pages of `oldest, jittered intervals` from 1.9% to 0.5%, and those of 1,000 sources to 0.
- Under a tight quota, asking every source before the horizon took 1.85 requests for each that delivers a row, with 8.8% late pages. Asking only the likely
  ones took 1.36, with 15.5%. Asking all only if half of the page is known exactly takes 1.46, with 10.7%.
- A gateway gets a small first limit, and reads on to the horizon by itself. A low forecast then costs a local round trip.

## What stands in the way

[Late pages](late-pages.md) has later figures.

The targets are 1.5 requests and 2.5 rows for each one needed with 60 sources, and 2.5 and 4 from 500 on. Only that of the requests from 500 sources on is met.

| Requests of an uneven page | Count | Rows |
| --- | --- | --- |
| The first to a source that delivers a row | 3.66 | 166, of which 53 in fixed pages |
| To a source that delivers none, mostly while the horizon is loose | 1.56 | 34 |
| A second one, for a cursor inside ties or beyond a full reply | 0.91 | 14 |
| Probes for rows without a time | 0.45 | 7 |

The proof itself takes a second page of rows, and each request reads one consumed row again and one more for the next head. So this design cannot fetch
fewer than about 2.3 rows for each one needed from a few busy sources, or 3.3 from 60 equal ones.
