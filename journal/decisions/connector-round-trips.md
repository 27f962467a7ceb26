# Round trips of the connectors

A page's floor is one round trip to its source. The clients of these protocols spend more by default: a pool pings
before use, a driver prepares before it executes, and IMAP needs the result of SEARCH before it can FETCH.

## Method

Real servers behind a proxy with a 100 ms round trip and no bandwidth cap, and a real engine process. The host had 32
cores and a load average of about 25 from other work, and OpenSearch was limited to 2, so service times are high.

```sh
scripts/test-connectors -run '^$' -bench Resume -benchtime 12x ./internal/testserver
```

The benchmark resumes pages of 10 rows from another node's tokens, on the 130 conformance documents. Each cell is the
mean of 12 pages in ms, for two runs. In brackets are the second run's exchanges a page. Parallel requests and hedges
each count, so only the time shows how many were in sequence.

| source | `*` | `time>=2024-03-01` | three words, OR | `*`, newest |
| --- | --- | --- | --- | --- |
| PostgreSQL | 104, 104 (1.0) | 104, 104 (1.0) | 105, 105 (1.0) | 104, 104 (1.0) |
| OpenSearch | 121, 118 (1.0) | 120, 118 (1.0) | 669 before the fix below, 204 (1.8) | 114, 114 (1.0) |
| Dovecot | 109, 107 (1.0) | 127, 127 (1.5) | 111, 111 (1.0) | 235, 235 (3.4) |
| Redmine | 158, 156 (1.0) | 196, 179 (1.0) | 257, 183 (1.1) | 223, 189 (1.1) |
| Gitea | 199, 171 (1.3) | 186, 152 (1.3) | 199, 171 (2.9) | not sortable |

One run on larger data: the SpamAssassin public corpus (6,046 messages) in Dovecot, and 20 copies of its rows, cut to
1,000 characters, in PostgreSQL (indexes on the id and the time only) and OpenSearch (before the fix below). Pages of
10, in ms: the first page, then the median and the worst of up to 10 more.

| query | PostgreSQL | OpenSearch | Dovecot |
| --- | --- | --- | --- |
| `*` | 108, 103, 104 | 302, 120, 142 | 231, 123, 123 |
| one sender | 230, 104, 109 | 369, 119, 125 | 260, 131, 376 |
| `time>=2002-09-01` | 104, 104, 104 | 298, 124, 223 | 276, 125, 128 |
| a word in 2.4% of the messages | 806, 112, 116 | 528, 252, 409 | 2,761, 405, 2,258 |
| `*`, newest | 105, 105, 108 | 132, 120, 129 | 277, 277, 390 |

## PostgreSQL

The settings, the read-only flag and the unnamed statement are one pipelined batch. The pool never pings before use;
one broken connection discards the others, so that the retry connects again. The table is described when a connection
opens. A request that its caller abandons drains for up to 1 s, because closing its connection would cost the next page
a handshake. With the documented indexes a page in the middle of 200,000 rows reads under 200 blocks in every order,
which a test asserts.

## IMAP: the cursor lists the next matches

`SEARCH RETURN (SAVE)` and `FETCH $` would pipeline, but go-imap v2 does not send SAVE, and the saved set has no limit.
A position needs only 8 of the 24 bytes of a cursor. The other 16 now hold the UIDs of the next matches, as runs. A
message never changes and a new one gets a higher UID, so the list stays true. A page fetches those UIDs while its
SEARCH finds the next ones.

| median on the corpus, ms | without the list (`max_cursor_bytes: 8`) | with it |
| --- | --- | --- |
| `*`, 10 rows | 226 | 123 |
| `*`, 50 rows | 239 | 127 |
| one sender, 10 rows | 249 | 131 |
| `time>=2002-09-01`, 50 rows | 251 | 138 |

Sixteen bytes hold about 16 scattered matches, so a page of 50 rare matches from one mailbox still takes two round trips.

## OpenSearch: one regular expression took 34 ms to compile

Three words on two fields of 130 documents took 669 ms. Timed alone, `.{127}.*|.*[irregular].*`, which accompanies each
word, took 39.8 ms a search against 6.1 ms for a literal. Its two branches alone take 7.7 and 6.2 ms. As two clauses the
page takes 204 ms.

## OpenSearch: the check of the UUIDs

A search with a condition is translated for the mapping that the connector knows, so a later request must prove that
[no index was replaced](../bugs/opensearch/opensearch-index-replaced.md). That request was a second round trip.

| Option | Result |
| --- | --- |
| Send the check beside the search | It misses a replacement between the two. |
| The UUID as the index of the request, or in a query on `_index` | Status 404, and no match. |
| `explain` and `profile` | The reply has no UUID. |
| Send checks while searches are in flight, and accept one that was sent less than the link's least round trip before the reply | Not built. It takes about 1.2 round trips, and is wrong when a route becomes shorter than the measured one. |
| **`_msearch` with `max_concurrent_searches=1`, and an invalid second search** | Chosen. Its `query_shard_exception` has the UUID of each index. |

The last was at first rejected, because correctness would depend on the members of an error reply. It does not if the reply can only
confirm: unless it has every expected UUID, the separate request follows as before. A connector tries the invalid search alone first, so an
account without the permission never sends a page that way. The search is limited to shard 0, and to sources of up to 64 indexes.

The cluster's CPU is about the same either way: 600 pages on three shards took 7.8 to 8.5 s with the second search, and 7.7 to 8.8 s with the
separate request, in alternating runs on a shared host after a first one that warmed the JVM.

## S3: the enclosing directories

[No listing starts inside a directory below its prefix](s3-positions.md), so a page listed the rest of its directory, and then the enclosing
ones. With a filter it asks for 16 keys a row, so it went on even when the first listing held the page.

| Option | Result |
| --- | --- |
| Always send all listings at once | One round trip, but 5 to 8 listings where one suffices. |
| A bit in the cursor for "near the end" | Not built. A cursor must not depend on the limit, so every listing would have to read a fixed margin of further keys. |
| **List the enclosing directories only if the rows are incomplete** | Chosen. A page that ends inside its directory takes one listing and one round trip. |
| **Send them at once if the mean directory has at most 4 times the requested keys** | Chosen. The mean is that of the node's recent listings. It changes no reply, since the same requests are evaluated in the same order. |

## Gitea: the probe for a hidden unit

A list that lacks issues or pull requests was followed by a request for only that unit, which Gitea refuses if it is hidden. The engine reads adjacent pages
twice, to prove that they join, so a next page took four round trips.

The same probe beside the list would miss a unit that is hidden between the two. A count does not: a unit without rows has none to hide,
and otherwise the counts of both units must add up to the total of the list. If neither holds, the probe follows as before. The counts
are sent only if the previous list lacked a unit. The second read of the pages remains.

## What each of these three changes gained

The mean of 29 next pages with a pushed filter, from the pages' profiles. The rows "before" are typical pages of the earlier code.

```sh
scripts/benchmark-servers -pages 30 -bench 'MixedFederation/(opensearch|s3|gitea|all)/^(newest_)?pushed'
```

| Source | Change | Round trips | Requests |
| --- | --- | --- | --- |
| OpenSearch | before | 2 | 2 |
| | the second search, in either order | 1.00 | 1.0 |
| S3, 417 keys in a directory | before | 2 | 7 |
| | enclosing directories only if the rows are incomplete | 1.52 | 4.1 |
| | and at once if that is likely | 1.00 | 7.0 |
| Gitea | before | 4 | 12 |
| | counts beside the list | 2.07 | 12.0 |
| All servers | all changes, and those of [IMAP](imap-round-trips.md) | 1.14; 1.03 in `newest` | 10.6; 8.2 |

On S3 the last half of a round trip costs three requests a page, which restores the earlier number.

## OpenSearch and all servers, in milliseconds

The two commits ran alternately, three times each, without gateways, on an idle host with 32 AMD EPYC cores. The difference includes every change between them.
Each cell lists the three runs. A pair is the median and the slowest of 10 bookmarks or 9 next pages; the rare word has only 7 next pages on OpenSearch.

```sh
scripts/benchmark-servers -pages 10 -bench 'MixedFederation/^(opensearch|all)$/^(pushed|rare|newest_pushed)$'
```

| Case | Commit | Bookmark | Next page | First page |
| --- | --- | --- | --- | --- |
| OpenSearch, pushed filter | d9fd47e2 | 176 / 191; 178 / 196; 178 / 198 | 347 / 361; 348 / 365; 352 / 377 | 591; 640; 624 |
| | 296bc557 | 176 / 183; 176 / 189; 178 / 199 | 185 / 194; 193 / 208; 188 / 222 | 612; 612; 429 |
| OpenSearch, rare word | d9fd47e2 | 180 / 538; 181 / 521; 182 / 529 | 374 / 459; 361 / 525; 376 / 502 | 520; 502; 569 |
| | 296bc557 | 180 / 450; 175 / 365; 182 / 385 | 236 / 557; 212 / 326; 232 / 342 | 342; 344; 444 |
| OpenSearch, pushed filter, `newest` | d9fd47e2 | 177 / 178; 175 / 179; 178 / 180 | 350 / 354; 348 / 353; 349 / 351 | 346; 350; 357 |
| | 296bc557 | 174 / 176; 174 / 179; 177 / 179 | 186 / 193; 180 / 183; 184 / 191 | 187; 343; 353 |
| All, pushed filter | d9fd47e2 | 307 / 309; 307 / 313; 306 / 307 | 917 / 920; 919 / 927; 917 / 926 | 1,418; 1,579; 1,442 |
| | 296bc557 | 308 / 310; 307 / 309; 307 / 310 | 317 / 324; 314 / 325; 313 / 326 | 900; 900; 803 |
| All, rare word | d9fd47e2 | 250 / 489; 253 / 488; 250 / 488 | 954 / 2,405; 1,036 / 2,362; 952 / 2,342 | 2,808; 2,787; 2,799 |
| | 296bc557 | 251 / 490; 250 / 490; 251 / 490 | 763 / 1,936; 723 / 1,901; 812 / 1,919 | 2,558; 2,588; 2,545 |
| All, pushed filter, `newest` | d9fd47e2 | 306 / 313; 306 / 317; 305 / 311 | 1,017 / 1,694; 1,025 / 1,799; 1,027 / 1,681 | 1,938; 1,991; 1,916 |
| | 296bc557 | 305 / 312; 305 / 312; 308 / 317 | 347 / 781; 361 / 771; 367 / 786 | 883; 932; 1,074 |

## What remains

**A word search over IMAP** downloads the messages, 100 a request, because the server's text search loses matches
(connector-pushdown.md). For the 2.4% word:

| setting | first page | median | worst | bytes a page |
| --- | --- | --- | --- | --- |
| default | 2,598 ms | 379 ms | 2,105 ms | 2.7 MB |
| `max_page_size: 500` | 2,380 ms | 283 ms | 723 ms | 5.0 MB |
| `server_search: text` | 1,298 ms | 369 ms | 486 ms | 0.3 MB |

500 did not become the default: it raised the first page of a time range from 275 KB to 1.8 MB, and one request may then
carry 32 MB. This case is what a gateway is for.

**The first page of an inexact filter** asked for a whole window although nearly every row matched: 888 KB and 806 ms
in PostgreSQL, against 112 ms for later pages.

**A time order over IMAP** is SORT and then FETCH.
