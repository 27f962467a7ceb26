# The turn rule

## Problem

The order must not depend on page size or timing, a cold page should take one round trip, and sources should send few
rows that are not delivered. The rule is frozen by the token format, so it had to be settled first.

## Baseline

Commit `23be126` has the plain interleave: one match a turn, whole source pages, no window. It runs on the same transport
and limiter as the commit after it, so the two differ in the rule alone. Its figures are in `baseline.md`.

## What decides the cost

With an opaque cursor, a position inside a reply makes the next page fetch that reply's first rows again. So the question
is how often a turn ends exactly where a reply does. A turn that ends at its tenth match ends at a row that nobody knew
before the request. A turn that ends at a row count is known in advance. The rule therefore makes the window the usual end
of a filtered turn, sized for 10 matches, and moves the match bound out to 20, where it only stops a cluster of matches
from filling pages.

## Turn length

`TestPageCost` (60 sources, pages of 50, 290 pages after the first ten), with `turnMatches` changed. Each cell is
requests a page / rows fetched for each row needed / distinct sources on a page. All had one round trip at p99.

| turn | pushed | half kept | 1 in 20 | 1 in 500 |
| --- | --- | --- | --- | --- |
| 2 | 25 / 1.00 / 25 | 38 / 1.32 / 27 | 41 / 1.80 / 23 | 41 / 1.64 / 23 |
| 5 | 10 / 1.00 / 10 | 15 / 1.41 / 11 | 17 / 1.77 / 11 | 37 / 1.50 / 22 |
| **10** | 5 / 1.00 / 5 | 7.9 / 1.55 / 6.0 | 9.6 / 1.99 / 5.8 | 37 / 1.50 / 22 |
| 25 | 3 / 1.00 / 3 | 4.2 / 2.11 / 3.0 | 5.3 / 2.56 / 3.0 | 37 / 1.50 / 22 |
| 50 | 2 / 1.00 / 2 | 3.1 / 2.93 / 2.0 | 3.2 / 2.86 / 2.1 | 37 / 1.51 / 22 |

Longer turns save requests but the safety margin of a filtered page comes in whole turns, so they waste rows, and a page of
two sources no longer looks merged. Ten is the longest turn that stays under 2 rows for each one needed. Its reply, about
5 KB, also fits TCP's initial window.

## The first page

Nothing is known about a source yet. Asking each filtered source for a whole window costs 60,000 rows even when half of them
match; asking for few costs a second round trip when matches are rare. The plan guesses from the query: a word that the
engine must find is taken as rare (whole window), anything else as common (24 rows, then the rest of the window). The guess
changes requests only. Measured first pages: pushed, 210 rows; half kept by a keyword, 1,505; half kept by a word, 60,000;
1 in 20 by a keyword, two round trips.

## Mistakes

- A gap estimated from one match is on average several times too dense (the mean of 1/n). Sources with one match so far
  share a pooled estimate in the forecast.
- With three filtered sources, 9.7% of pages took two round trips: the second window of a source depends on its first, and
  came out a few rows longer than forecast. An eighth of slack on demands of several turns brought that to 0, for 7% more rows.
- The token omitted the gap of a source that was known to be at its end. Resumed in mid-turn, such a source ended its turn
  instead of reading past its last row, so its slot was freed a round later at page size 1. The simulation found it at 2 seeds
  in 30,000. The merge now reads before it looks at the window.

## Does the simulation catch a broken merge?

Seeds that fail, of 2,000: window off by one, 70; tie order of `newest` not reversed, 181; the turn's row count missing from the
token, 194; `late` never set, 29; time bounds rounded up, the test times out.
