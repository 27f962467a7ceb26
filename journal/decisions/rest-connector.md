# The REST connector

## The end of a stream
Redmine and Gitea clamp the limit without notice, so "a short page is the last" would end a walk early. That signal is not
offered. Without a total, a flag or a link, the end costs one empty page. With page numbers a clamp also changes what a page
number means, so a short page that has a successor is an error.

## Limits and cursors
Whether the cursors of Jira and Graph survive a change of the limit is unverified. `cursor` and `link` sources therefore use
a constant limit unless `variable_limit` is set, at the price of `max_page_size` rows for each request.

## Time orders on a keyset
Redmine cannot compare the tuple (time, id), and shows whole seconds of a time that it may store with a fraction.

| option | outcome |
| --- | --- |
| Offsets | Rejected on paper: each new issue shifts every bookmark in the order `newest`. |
| Seek by time, then skip by comparing (time, id) | Rejected on paper: ids need not increase within a shown second, so a row could be skipped. |
| **Seek by time, then find the last row by the hash of its id** | Chosen. An offset within the ties keeps a large tie from being read again. |

## Round trips and latency
`go test -tags connectors -run '^$' -bench . -benchtime 5x -count 3 ./internal/source/rest` resumes from a cursor with 100 ms
added to each request in the client, with no bandwidth limit. Redmine 5.0.4 holds 5,200 issues and Gitea 1.25.5 holds 130,
both on SQLite, on a busy 32-core AMD EPYC. Each figure is the range of three means. The runs were not alternated.

| source, order | rows | requests | latency |
| --- | --- | --- | --- |
| Redmine, source | 10 | 1 | 162 to 167 ms |
| Redmine, source | 100 (before) | 1 | 303 to 394 ms |
| Redmine, source | 92 (after) | 1 | 314 to 328 ms |
| Redmine, newest | 10 | 1 | 168 to 243 ms |
| Redmine, newest | 100 (before) | **2** | **495 to 671 ms** |
| Redmine, newest | 92 (after) | 1 | 307 to 348 ms |
| Gitea | 10 (a page of 50) | 1 | 158 to 166 ms |

The worst case was a full page in a time order: the rows that are read again left no room for the last ones, so every scan
window took a second request. A sortable keyset source now declares a page size 8 below the API's. Scans in source order
pay about 9% more requests. The rest is the server's own time, about 2 ms an issue for Redmine.

Not tried: choosing Gitea's page size so that one small page covers the rows. It could save at most 60 ms, and would end the
parallel windows of scans.
