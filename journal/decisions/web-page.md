# The web page

## A page on screen against a page of the API

The API may end a page early (`scan_limit`, `size_limit`, `recovering`), and a user expects 50 rows. Showing API pages
as they are gives empty pages during a scan. Asking for 50 each time and cutting the surplus leaves no token for the
cut. The page therefore asks for exactly the rows that it lacks. The order does not depend on page size, so the first
token reproduces the screen and the last one continues it. A unit test checks this over 3,000 random moves with
randomly split pages. Neither alternative was built.

Stop was at first offered only after the first response, on the guess that one response is quick. In the demo a
query without matches had none after 4 s. Stop now appears after 1 s.

## Opening a bookmark

The page is about 30 ES modules with no bundler, so that `go build` alone produces it and no build output is
committed. Served with `no-cache` and an ETag, each was revalidated on every load, six at a time over HTTP/1.1.
Opening a bookmark, the main job, was the slowest action of a returning user.

The handler now puts a hash of all assets in their URLs and marks them immutable. Medians of seven samples in
milliseconds, three runs of each version side by side (`scripts/test-web --measure`; the API alone takes 322 to 326):

| Bookmark | Revalidated (e44c052) | Versioned URLs |
| --- | --- | --- |
| cached, requests of at least 50 ms | 814, 812, 792 | 574, 565, 553 |
| cached, same machine | 579, 513, 493 | 579, 523, 500 |
| empty cache, requests of at least 50 ms | 942, 867, 827 | 895, 856, 824 |

It gains 240 ms at a distance, and nothing on loopback or on the first visit. The remaining 180 ms above the API were not profiled.

## Highlighting

The highlighter restates the engine's word rules in JavaScript, and one file of cases is run against both. Folding
each distinct word once took the summaries of 50 rows, each at the limit of 20,000 characters, from 259 to 147 ms
for English and from 1,238 to 522 ms for Japanese. These are single runs on repetitive text, which favours the change.

## A page that was read

After "Continue without it", a token no longer reproduces its page: once the source is back, its rows take the same
numbers. Keeping the rows would need the API to pass over a healthy source on request, or the browser to store rows.
The page instead keeps a hash of each page's row identities, in the address and in session storage, and compares it when
the page loads. The rows before a changed page are unaffected, so a review from its first row misses nothing. The same
check covers deletions and a colleague who drops sources.

The API names a failed source only on pages where its turn comes, so the outage is carried from page to page until the
source delivers a row or its `rows_scanned` advances. A probing search was rejected: it costs quota and writes audit
lines for a query that nobody made.

Previous kept two tokens for each page in session storage, which filled after 665 pages. Hashing the key would only
double that, so the tokens moved to IndexedDB.

## Matches in long values

The list searches a value in chunks of 20,000 characters, and splits into words only a chunk whose folded text holds the
term. 50 rows of 1 MB that match at their end render in 1.0 to 1.5 s (two samples). The detail pane first showed the
whole value when a match lay beyond the cut: 3.5 s for one such row. Excerpts take 0.18 s.

## Export in the browser

The page streams `/v1/export` into blobs. A file picker would avoid the size limit, but only Chromium has one, and
only on HTTPS. Web Crypto cannot hash a stream, so the page has its own SHA-256. The CSV encoder and the manifest
restate the Go code, and browser tests compare their output with `fedsearch export`. From two sources 10 ms away, JSON
Lines reached the limit of 1 GB (1,904,000 rows) in 67 s; saving a file of that size was not tried.

## Response times

`scripts/test-web --measure` in headless Chromium over HTTP/1.1, on a 32-core AMD EPYC machine at a load average near
24. One run of seven samples for each version, side by side; each cell is the median and the worst, in milliseconds. The
sources are the preset `mixed`, 80 to 300 ms away, and the bookmark takes 324 ms through the API.

| Action | 474762e | With the above | 474762e, requests of at least 50 ms | With the above |
| --- | --- | --- | --- | --- |
| First search | 380, 405 | 400, 431 | 382, 464 | 397, 410 |
| Next | 68, 84 | 74, 105 | 54, 109 | 73, 91 |
| Previous | 63, 101 | 59, 118 | 48, 67 | 59, 126 |
| Bookmark | 588, 858 | 615, 903 | 585, 758 | 699, 784 |
| Bookmark, empty cache | 663, 908 | 764, 963 | 895, 1,070 | 1,122, 1,270 |

A bookmark with an empty cache was slower because the page had 53 modules. All were preloaded, but HTTP/1.1 fetches six for each round
trip. The handler now links them into one file at start. Three alternating runs with requests of at least 50 ms, medians of seven: 1,052, 1,057
and 1,060 ms before, and 629, 711 and 628 ms after. esbuild would do the same, but a program that only calls it is 11.8 MB, beside a binary of
41 MB. The modules use two forms of statement, so `link.go` needs no parser.

The other actions, on the default demo, including the test driver's overhead. The engine opened tokens with the second
grammar, which the lookup of a row by its id needs.

| Action | 867 rows | 61,140 rows |
| --- | --- | --- |
| Open a row | 74, 118 | 53, 65 |
| Download a row | 293, 421 | 256, 290 |
| Open a reference in a new profile | 689, 714 | 732, 819 |
| 10 quick presses of `n` | 4,631, 4,945 | 3,056, 3,167 |
| CSV export | 1,040, 1,069 | 4,190, 5,450 |

## Old results shown as current

Tokens are deterministic, so a repeated search has the tokens of the first one, and the cache of screens answered it with
the old rows, the old end and even a source that had been dropped. The count was keyed by the query in the same way. An
expiry time alone would leave the fault for its duration. Screens and the count now belong to one walk, and every search,
link or pasted address starts a new one. The history entry holds the walk's id, which tells Back and Forward from a link.

Previous used the stored token of the page that was read, but after retention that token no longer ends where the current
page starts: unread rows took earlier numbers. The server's backward token now comes first unless the earlier page is still in
memory, and a short first page is no longer filled with the rows after it. The mixed order has only the stored token, so the
digest of its rows is stored with it, and the notice then names the earlier row.

Rows that arrive behind a position could be found by reading the first page again when a bookmark opens. That doubles the
cost of the main job and finds them only in newest first, so it was not built. The page reminds the user instead, and counts
once a resumed walk reaches its end. Deletions can cancel arrivals in that comparison.
