# A bookmark is a list of rows

## Problem

Reopening a page merged it again. On real mail a rare word took 41 round trips, and 107 to 130 in `newest`. The sparse bookmark
of 4153d1c avoided that only in the interleave, on seekable sources whose times did not tie.

## Design

The `page_token` holds the start of the page unchanged, and after it a list: the source of each row, the reads that return the
rows, a digest, and the other two tokens of the reply. All reads go out at once. On any mismatch the list is discarded.

| Read | For | Space |
| --- | --- | --- |
| locators | connectors that have them | what differs from the previous locator |
| an OR of key ranges, cut to fit one reply each | seekable sources; a run of ties is read from its start, or from an offset | 4 to 6 bytes for each key |
| the merge's own request, with its cursor | rows deep in ties, sources without ranges, and ranges that were tight | one cursor for each reply |
| the stream from the start position | one small reply; the end of a source; whatever does not fit | none |

**The next token is a bit-level diff** from the start. A byte diff finds nothing, since a field that changes its width shifts
the rest. A diff of fields would have tied the list to the position codec; this one survived the change to token format 3
untouched. The previous token is recomputed from both states, and stored as its difference from that prediction, with a checksum.

**A page that merged cheaply gets no list:** one reply of each source, all requested at once, and at most twice the page's rows.
That is about half of the pages of a pushed interleave. Elsewhere the list costs 38 µs beside 60 sources, and 63 µs in a time
order, of pages that take 0.3 to 0.4 and 1.6 ms with sources in memory (`BenchmarkRowList`, one core of a shared machine).

## What each step gained

`TestReopeningOnUnevenFederations`, pages of 50, up to 60 seekable sources, seeds 1 to 100 (17,167 pages). Late means more than
1.15 round trips of the slowest source.

| | Late | Over 100 rows | Kept |
| --- | --- | --- | --- |
| merge again | 7.08% | not counted | |
| key ranges, else the stream | 1.07% | 3.6% | yes |
| and the stream for the ties at the page's start, with keys for the rest (3db3507) | 1.05% | 3.7% | no |
| and the stream for every source with one dense reply | 1.18% | 23.9% | no |
| the merge's requests for rows that no key reaches in one reply | 0.61% | 3.5% | yes |
| and for ranges that were tight and needed no cursor | 0.50% | 3.6% | yes |
| and for every dense source that had sent a short reply | 0.30% | 9.6% | no: more rows, and cursors expire while a bookmark rests |
| without that, and a list for every page with a source of fixed pages | 0.50% | 2.0% | yes |

Repeating the merge's requests also took federations with sources without ranges from 10% late (seeds 1 to 30) to 1.05%.

## Results

30 unseen seeds (9001 to 9030), up to 60 sources unless stated, on a fake clock. With `-reopen.scans` no source searches text.

| | Pages | Late | Late if merged | p50 / p99 ms | p50 / p99 rows | No space |
| --- | --- | --- | --- | --- | --- | --- |
| pushed, seekable | 5,206 | 0.48% | 5.51% | 269 / 309 | 52 / 179 | 0.00% |
| pushed, some sources without ranges | 2,281 | 0.66% | 12.10% | 286 / 309 | 73 / 199 | 0.00% |
| pushed, 61 to 100 seekable sources | 408 | 3.19% | 4.41% | 283 / 597 | 50 / 111 | 0.00% |
| scans, seekable | 5,227 | 0.75% | 38.28% | 267 / 309 | 52 / 551 | 0.00% |
| scans, some sources without ranges | 2,300 | 1.26% | 50.52% | 286 / 484 | 100 / 5043 | 0.00% |
| scans, 61 to 100 seekable sources | 408 | 14.46% | 39.46% | 290 / 4116 | 56 / 51349 | 13.48% |

Of the 25 late pages in the first row, 24 followed a short or empty reply. Backward pages are late most often (1.26%). Seeds 7001
to 7030 gave 0.30% pushed and 0.35% on scans. 2.5% of the first row's pages read over 100 rows.

Real servers: `scripts/benchmark-servers` on 61cbfba, one run, on a shared machine of 32 cores at a load of about 100. Each cell is
the median and the worst of 30 in round trips, and of 6 after a restart. A rare word has 1 to 25 pages, which are reopened in turn.

Bookmarks:

| Source and link | pushed | restart | rare | newest_pushed | newest_rare |
| --- | --- | --- | --- | --- | --- |
| PostgreSQL, 120 ms | 1.04 / 1.07 (125 / 128 ms) | 1.07 / 1.18 (128 / 141 ms) | 1.06 / 1.12 (126 / 134 ms) | 1.05 / 1.11 (125 / 132 ms) | 1.05 / 1.07 (126 / 128 ms) |
| OpenSearch, 160 ms | 1.10 / 1.24 (175 / 198 ms) | 1.14 / 1.17 (182 / 187 ms) | 1.11 / 1.15 (177 / 184 ms) | 1.10 / 1.16 (175 / 185 ms) | 1.12 / 1.17 (180 / 187 ms) |
| IMAP folder, 200 ms | 1.07 / 1.10 (214 / 220 ms) | 1.07 / 1.12 (215 / 224 ms) | 1.05 / 1.09 (209 / 217 ms) | 1.07 / 1.13 (214 / 225 ms) | 1.18 / 1.44 (235 / 287 ms) |
| 5 mailboxes, 300 ms | 1.03 / 1.07 (309 / 320 ms) | 1.11 / 1.20 (331 / 359 ms) | 1.04 / 1.07 (313 / 320 ms) | 1.05 / 1.18 (315 / 354 ms) | 1.12 / 1.41 (334 / 423 ms) |
| S3, 240 ms | 1.06 / 1.10 (254 / 263 ms) | 1.10 / 2.08 (263 / 498 ms) | 1.02 / 2.07 (245 / 496 ms) | not served | not served |
| Gitea, 100 ms | 1.84 / 2.39 (183 / 239 ms) | 1.67 / 1.83 (167 / 183 ms) | 3.72 / 4.51 (371 / 450 ms) | not served | not served |
| all, 300 ms | 1.02 / 1.04 (306 / 311 ms) | 1.09 / 1.14 (327 / 341 ms) | 1.02 / 1.66 (307 / 497 ms) | 1.04 / 1.09 (311 / 328 ms) | 1.03 / 1.14 (310 / 341 ms) |

Next pages:

| Source and link | pushed | rare | newest_pushed | newest_rare |
| --- | --- | --- | --- | --- |
| PostgreSQL, 120 ms | 1.06 / 1.09 (126 / 130 ms) | 2.70 / 2.91 (324 / 348 ms) | 1.05 / 1.11 (126 / 133 ms) | 2.38 / 2.62 (285 / 314 ms) |
| OpenSearch, 160 ms | 1.17 / 1.41 (187 / 225 ms) | 1.16 / 1.71 (185 / 273 ms) | 1.11 / 1.12 (177 / 180 ms) | 1.15 / 1.19 (184 / 190 ms) |
| IMAP folder, 200 ms | 2.18 / 2.26 (435 / 452 ms) | one page | 2.41 / 3.06 (482 / 611 ms) | one page |
| 5 mailboxes, 300 ms | 2.04 / 2.09 (613 / 627 ms) | 28.42 / 28.42 (8525 / 8525 ms) | 2.28 / 2.41 (683 / 722 ms) | 7.18 / 7.18 (2152 / 2152 ms) |
| S3, 240 ms | 2.28 / 2.39 (547 / 574 ms) | 9.05 / 9.31 (2171 / 2235 ms) | not served | not served |
| Gitea, 100 ms | 4.77 / 7.50 (476 / 750 ms) | 26.10 / 26.10 (2610 / 2610 ms) | not served | not served |
| all, 300 ms | 2.04 / 2.05 (610 / 615 ms) | 3.24 / 25.54 (972 / 7662 ms) | 2.24 / 3.55 (672 / 1066 ms) | 4.64 / 5.30 (1392 / 1590 ms) |

- The page on which S3 ends takes two round trips of its link, which is the worst case of `all` too.
- The run before it, on 7122135, had 1.17 and 1.16 as the worst of mail in `newest_rare`, and 1.09 for PostgreSQL after a restart.
- A next page of a rare word in the interleave read 5,100 messages of a mailbox in 25 consecutive requests, and `newest` as many in 4
  round trips. With the planner of 8a9734d that page takes 3.1 s, or 10.2 round trips. In that run the worst bookmark in
  `newest_rare` took 2.07 round trips on the folder, and 1.13 on the mailboxes.
- The emulated links have no TLS, and PostgreSQL trusts its user, so a real login takes more round trips.

## Space

`BenchmarkRowListSpace`, 30 pages of 60 real sources whose rows alternate in time, so that a page moves most positions:

| Sources | Order | Token | Bookmark | Whole list | Reduced | None |
| --- | --- | --- | --- | --- | --- | --- |
| PostgreSQL | interleave | 1,668 | 2,040 | 30 | 0 | 0 |
| PostgreSQL | `newest` | 2,299 | 3,700 | 28 | 2 | 0 |
| IMAP, three folders each | interleave | 3,016 | 3,428 | 30 | 0 | 0 |
| IMAP, three folders each | `newest` | 2,782 | 2,780 | 2 | 0 | 28 |

Lengths are in characters. In the last row the start takes 2,050 of 2,980 bytes, the next state 1,120 and the rows 280. Omitting the
anchor beside a stored keyset cursor would save an estimated 465 bytes, but the anchor is the proof if that cursor is ever dropped.

## Wrong guesses

- A reply of a gateway, or of a source with fixed pages, looked cheap by its rows, and hid a scan or a second page.
- Where a walk turns around inside ties, the tie count is a placeholder. Used as an offset it selected other rows. The digest
  rejected them, so it showed only as a `mismatched` list, which the simulation now forbids.
- The first count of lists that did not fit was 0, because a list that had shed its locators counted as added. Sharing text
  with the previous source's locator made the benchmark's list fit, and its cost fell from 250 to 63 µs, since it is built once.
- A reduced list gave up on a scan that its own demand had split into more ranges than the merge's had, and the page was read twice.
- Merging one row beside the list, so that a first page in `newest` shows arrivals, cost 2 to 7 round trips in 6 test federations.
  It was dropped: arrivals stay behind that bookmark.
