# Locators of S3, OpenSearch and REST

## The problem
Reopening a bookmark repeated its page's scan. For a word in 1 file of 500 that took 35 to 38 round trips on S3, 67 to 79 on
Gitea and 90 to 138 on Redmine. A locator names one row, so that the engine can fetch a page's rows side by side. Fifty of them must
fit in a token.

## S3
A row needs the object's size and upload time, which a listing gives, and its text, which a download gives.

| option | outcome |
| --- | --- |
| The key; a listing, then a download | Two round trips and 100 requests. Kept only for long keys. |
| **The key and 15 bits of its time in milliseconds** | Chosen. `Last-Modified` gives the seconds and `Content-Length` the size, so the download alone rebuilds the row. Any mismatch falls back to a listing. |
| The whole of a long key | 50 names of 64 hex digits exceed a token. The locator instead holds the shortest prefix that no earlier key has, and a hash. |
| One listing for each row, unless the query reads only keys (0aad8f6) | Removed in 78670d9. In a flat bucket of 5,000 hashed names on MinIO, a bookmark took 4.1 round trips for `extension:csv` and 5.2 for a common word. That is slower than the scan that it replaced. |
| **The key's ordinal in its reply, so that close keys share a listing** | Chosen: 1.2 and 2.4, under a lower load of the machine. A locator now depends on where its reply began, which the token determines. |

Downloads in flight, for the next page of a rare word (one run each):

| in flight | round trips |
| --- | --- |
| 64 | 26.3 |
| **256** | 11.2 |
| 512 | 8.8 |

On the shortest link, 80 ms, 512 would be 6,400 requests a second, above the 5,500 that Amazon documents for a prefix. So a scan of small
files is still bound by round trips and not by the link. A gateway is the remedy.

Three further changes were each measured alone, in one run:

- The first reply of a word search downloads 256 files and not 1,000. The first page of a common word fell from 9.4 round trips to 4.3.
- The pool opens a scan's connections at once, and not by doubling every 500 ms. The first page of a rare word fell from 22 or more to 15.5.
- With 56 connections kept warm, a bookmark of `*` after a restart fell from 4.2 round trips to 2.2, before locators were in use.

## OpenSearch
The locator is the id, and one `terms` query fetches the page. The filter is applied in the connector, since its regular expressions would
scan term dictionaries again. What remains above one round trip is the server's time.

After a restart a bookmark still took 2.5 round trips. The first guess was the request for the mapping. Making readiness wait for it changed
nothing, and the profile then showed 190 ms before any request. The process was building the table of Unicode spellings on its first
search. Building it when the connector opens gave 1.2 round trips (three peers, 160 ms, four restarts).

## REST
| the API has | the locator holds | rejected |
| --- | --- | --- |
| a filter by several ids | the id | |
| a keyset | the key of the row before it | The key minus one, which exists only for integers. |
| a range of time | the second of the row's time | Graph's ids, which are too long for a token. A cursor, which is valid only with the range that the scan was reading. |
| only pages | the page, and the id or its hash | A request for each of 50 consecutive rows. It is used for up to 4 rows of a page, and for rows that have moved. |

A locator also says which details its row needed, so those requests go out beside the list and not after it.

Gitea was slow for three reasons of ours. A bookmark scanned again. Every page that was read again to verify a position also fetched the
comments of its 50 issues. And the 17 comments of a page took two round trips at a depth of 16. The rest is Gitea's: a list of 50 issues is
81 KB and took about 100 ms of its time, and page numbers must be read twice to be verified.

## Measurements
```sh
FEDSEARCH_BASELINE_BINARY=PATH scripts/test-connectors -run '^$' -bench StoresAndTrackers -benchtime 1x ./internal/testutil/testserver
```

One node with default settings, and a link of 100 ms. Each cell is the range of the medians of three runs, in round trips, with 4153d1c
and 8296ce0 alternating. A walk has up to 12 pages. The 32-core AMD EPYC was shared and had a load of 60 to 130, which inflates every server's time.

| source and query | bookmark, before | after | next page, before | after |
| --- | --- | --- | --- | --- |
| MinIO, 5,000 files, `extension:csv` | 2.6 to 3.0 | 1.2 | 2.6 to 2.9 | 2.7 to 3.1 |
| a common word | 4.3 to 4.4 | 1.3 to 1.4 | 3.4 to 3.6 | 2.5 to 2.6 |
| a rare word | 35 to 38 | 1.1 | 37 | 12 to 13 |
| MinIO with hashed names, `extension:csv` | 1.8 to 1.9 | 1.2 to 1.4 | 1.7 to 2.2 | 1.8 to 1.9 |
| a common word | 3.3 to 3.6 | 2.3 to 2.5 | 3.4 to 3.7 | 2.3 to 2.8 |
| a rare word | 29 to 31 | 2.2 to 2.3 | 29 to 32 | 13 to 14 |
| OpenSearch, 200,000 documents, a keyword | 1.3 to 1.8 | 1.3 to 1.7 | 1.3 to 1.6 | 1.3 to 1.7 |
| a rare word | 1.3 to 1.9 | 1.2 to 1.4 | 1.5 to 1.9 | 1.3 to 1.5 |
| Gitea, 2,000 issues of which a third have a comment, `*` | 8.0 to 8.8 | 2.3 to 3.4 | 7.3 to 8.9 | 5.2 to 6.3 |
| a rare word | 67 to 79 | 4.2 to 5.4 | 44 to 54 | 35 to 42 |
| Redmine, 2,000 issues, `*` | 6.0 to 7.3 | 4.2 to 6.2 | 5.3 to 5.8 | 5.5 to 7.3 |
| a rare word | 90 to 138 | 3.1 to 4.9 | 56 to 81 | 57 to 75 |

The slowest S3 bookmark took 2.2 round trips with short keys, on the last page of a walk, which also looks for new rows. With hashed
names it took 3.1.
