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

It gains 240 ms at a distance, and nothing on loopback or on the first visit. A bundle would help the first visit
after an upgrade; it was not built. The remaining 180 ms above the API were not profiled.

## Highlighting

The highlighter restates the engine's word rules in JavaScript, and one file of cases is run against both. Folding
each distinct word once took the summaries of 50 rows, each at the limit of 20,000 characters, from 259 to 147 ms
for English and from 1,238 to 522 ms for Japanese. These are single runs on repetitive text, which favours the change.
