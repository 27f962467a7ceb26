# Promises

This is the list for 62fbb870, which the independent tests check. "The brief" is the request that the project began with. [The changes since](#changes-since-62fbb870) are at the end.

One checkable promise a line: the promise, its conditions ("If"), and its source in brackets. **LESS** marks a place where a
document promises less than the brief. **CONFLICT** marks documents that disagree. Speed figures are left out. The list comes from
reading alone. Paths in brackets are relative to `docs/`, apart from the brief, README.md and CHANGELOG.md.

## The brief
- P1. The same token gives the identical page on any node, before or after any crash or restart. If: the sources are unchanged. [the brief]
- P2. A walk to the end returns every matching source row exactly once. No condition is stated. [the brief]
- P3. The order of a walk does not depend on the page size. [the brief]
- P4. The engine writes no result row anywhere durable, and keeps no copy of the results. [the brief]
- P5. Killing every node loses nobody's place; a resume hours later on any of 200 nodes needs no server memory. [the brief]
- P6. A slow or unreachable source refuses the page with its name, or the page is marked incomplete and the token keeps its position. [the brief]
- P7. Rows are never silently skipped. [the brief]
- P8. Over-long and looping source responses are rejected, never truncated. [the brief]
- P9. With 60 sources a token stays under 4 KB. [the brief]
- P10. The token is opaque and signed, and records each cursor, the position inside a source page and whose turn is next. [the brief]
- P11. Requests are pipelined, and read-ahead is bounded and shared: 5,000 queries over 60 sources do not exhaust memory. [the brief]
- P12. A filter that the source cannot apply (1 row in 500) still fills pages and resumes in the middle of a source page. [the brief]
- P13. The system is written in Go; simulated sources run as processes behind latency, loss and bandwidth caps. [the brief, internals/simulator.md]

## Same token, same page
- P14. For one token and page size, a complete page has the same bytes on every node and after any restart. If: sources answer identically; same release, first token key and source settings. **LESS** than P1: more conditions. [guides/guarantees.md]
- P15. The rows stay the same and only tokens differ after a key rotation or an added source, with a new cursor for each reply, or when a gateway's reply is cut twice or for lack of memory. **LESS** than P1: the bytes can depend on load. [guides/guarantees.md]
- P16. An incomplete page has `complete: false`. **LESS** than P1: it cannot be reproduced. [guides/guarantees.md, reference/api.md]
- P17. No clock, retry, hedge, 429, owner or route changes the rows of a complete page. A declared quota may end a scan's page earlier. [reference/api.md, guides/scheduling.md, guides/operations.md, internals/architecture.md]
- P18. A search keeps the file memory bound of its first page, so every node returns the same rows. **LESS** than P1: a node with less `memory_limit`, or with `peers`, fails with `source_reconfigured`. **CONFLICT**: the conditions in guarantees.md name neither setting. [reference/sources/extraction.md, guides/guarantees.md]
- P19. A bookmark gives the same response byte for byte if nothing on the page changed; after an edit or deletion, the rows that a new search from its start finds; after an insertion, the old rows. If: for the last, it has a row list and the same `page_size`. [reference/api.md]
- P20. A bookmark never expires, and killing a node loses no position. If: its key stays in the file, and for a large search the catalog continues its own. **LESS** than P5: a key's removal, a lost catalog or some changes of a source void it. [reference/api.md, guides/catalog.md, README.md]
- P21. An error never invalidates the token, every request can be repeated, and the same token continues after a source's repair. **CONFLICT**: a bookmark that `run_ahead` refused after 128 replies stays refused. [reference/api.md, guides/guarantees.md, guides/known-issues.md]

## Exactly once
- P22. A matching row that exists unchanged for the whole walk comes exactly once. **LESS** than P2: inserted, backdated or moved rows can be missed, or come twice unmarked. [guides/guarantees.md, guides/known-issues.md]
- P23. The order depends only on the sources' rows and the settings at the first page, not on page size, timing or node. The page size (1 to 1,000) may change between pages. [guides/guarantees.md, reference/api.md]
- P24. A walk has ended only without `next_page_token`. A page ends early at 4 MiB, 120,000 scanned rows, 16 round trips to one source without a match, or 1,024 replies. **LESS** than P12: a page may be short or empty. [guides/guarantees.md, reference/api.md]
- P25. A row inserted ahead of the position appears. If: its source has not ended. **CONFLICT**: a large time order, and an IMAP time order over more than 32 mailboxes, can miss it. [guides/guarantees.md, guides/catalog.md, reference/sources/imap.md]
- P26. A seekable or ordered position is exact after changes and is found again after a cursor expires; an unordered one is found nearby or fails with `source_changed`. Only `native` and `rest` can be weaker than seekable. [guides/guarantees.md]
- P27. A row whose delivery cannot be proved has `may_repeat`; one out of time order has `late`. **LESS** than P2: repeats are allowed, up to all remaining rows of a source. [guides/guarantees.md]
- P28. A page lists in `unverified_sources` each source whose position it could not prove (unordered, long unordered ties, replies without overlap, unnoticed settings, undeclared REST contract). **LESS** than P2 and P7: it can lose or repeat rows on a complete page. [guides/guarantees.md]
- P29. Only in an unverified source can a change hide an unchanged row or repeat one unmarked. **CONFLICT**: a PostgreSQL standby, a stale OpenSearch node or replica, a restored Maildir and Gmail's folder size limits hide rows with no sign. [guides/guarantees.md, guides/known-issues.md, reference/sources/imap.md]
- P30. A reply that contradicts a declared order, filter or `null_keys` fails with `invalid_response`. **LESS** than P7: a false declaration that no reply contradicts loses rows with no sign, and a search no longer probes REST for it. [guides/guarantees.md, CHANGELOG.md]
- P31. Without `null_keys`, or with `read_mode: sequential`, a source keeps its time orders and loses no row; a timeless row in the middle comes last, marked `late`. [reference/configuration.md]
- P32. The interleave takes turns by source name; `oldest` merges by time, source name and the source's order; `newest` is its reverse. Deferred sources are listed and come later. [internals/architecture.md, reference/api.md]
- P33. A source that lacks a required field is listed in `skipped_sources`, and the page stays `complete`. [reference/api.md]
- P34. `start_time` and `previous_page_token` work at any depth, or `no_previous_reason` says why not; a previous page with a failed source is refused even with `allow_incomplete`. If: a time order over seekable sources. [guides/navigation.md]

## No stored rows
- P35. No row, id or cursor reaches a file, log, metric or error of a node, and no row outlives its request. If: the operator disables or encrypts swap (**LESS** than P4). [guides/guarantees.md]
- P36. Tokens are encrypted, core dumps are off, and responses carry `Cache-Control: no-store`. [guides/guarantees.md, reference/api.md]
- P37. The node's log never holds a query, row or token; page profiles hold no query or row; Go profiles and the report of `check` hold no row data. [guides/operations.md, reference/monitoring.md, guides/check.md]
- P38. Errors never hold a URL, a reply's text, a secret or a database's message; a REST scope shows only the host. [reference/sources/credentials.md, reference/sources/postgres.md, reference/sources/rest.md]
- P39. Extraction keeps nothing after the request; OCR caches nothing, writes no file and sees no secret. [reference/sources/extraction.md]

## Failed sources and loops
- P40. A page that needs a failed source gets 502 `source_failed` with each source and its code; a page that does not need it is not delayed. [guides/guarantees.md, reference/api.md]
- P41. With `allow_incomplete` the page is marked, the token keeps the position, and the rows come later, each once (`late` in a time order). **LESS** than P6: with `start_time`, an unseekable source is left out for good. [reference/api.md, guides/navigation.md]
- P42. `restart_sources` reads a source again with `may_repeat`; `drop_sources` leaves it out and makes every later page incomplete. [guides/guarantees.md, reference/api.md]
- P43. Nothing from a bad or over-long reply is delivered. **LESS** than P8: oversized rows of PostgreSQL, OpenSearch, IMAP, REST and files are cut and marked, not rejected. [guides/guarantees.md, CHANGELOG.md, reference/configuration.md]
- P44. Content that a source refuses is a row with `unsearched_fields` in every search that it could match, and makes an export incomplete. **LESS** than P6: a refused folder, mailbox, partition, index or directory is one such row and does not fail the page. [reference/query-language.md, CHANGELOG.md]
- P45. A looping cursor of a source with a key fails with `cursor_loop` before any row repeats. If: not inside a long run of unordered ties. [guides/guarantees.md]
- P46. In an unordered source, a cursor to the first or a recent row is noticed, and a cycle is refused after about six times its distinct rows. **LESS** than P2 and P8: other loops repeat rows unmarked. [guides/guarantees.md, guides/known-issues.md]
- P47. `loop_guard: run_ahead` finds every cycle before a row repeats, at up to three times the reads. If: the walk began with it on. [guides/guarantees.md, reference/configuration.md]
- P48. Every walk ends or is refused: over `max_empty_replies` (10,000) gives `cursor_loop`, a lost position gives up after about 10 replays, and constant movement gives `source_changed`. [guides/guarantees.md]
- P49. Silence (under 1 KiB/s) for `source_timeout` gives `timeout`; a reply that keeps arriving gets 100 times that, or 20 with `allow_incomplete`; a hung source is used again after its first reply. [guides/scheduling.md]
- P50. For HTTP sources, 5xx is `unreachable`, 408 `timeout`, 429 `rate_limited`, 410 `cursor_expired`, and any other status but 200 `invalid_response`. **CONFLICT**: api.md calls a failed login `unreachable`, but 401 and 403 give `invalid_response`. [reference/sources/credentials.md, reference/api.md]
- P51. Health shows `ok`, `failing` or `unknown` from memory; idle sources are probed after 15 s, within a twentieth of the rate, and every 5 minutes after a rejected login. The listed metrics and alerts exist. [reference/monitoring.md]

## Token and catalog
- P52. A page token is URL-safe and under 4,000 characters; white space in it is ignored. If: at most 268 million rows a source and runs of 65,535 ties. [reference/api.md, internals/token-format.md]
- P53. Only a first page can get `token_budget_exceeded`; a query of 100 addresses fits with 60 seekable sources. **LESS** than P9: a long query can be refused with 60 sources. [reference/api.md, guides/catalog.md]
- P54. A token is sealed deterministically with AES-SIV; an altered one or an unknown key gives 400 `invalid_token`; a later format or catalog gives 503 `token_too_new`. [internals/token-format.md, reference/api.md]
- P55. Without a catalog, a search covers 126 seekable or 68 other sources in a time order, and 122 or 66 to 75 in the interleave (about 279 with deferral). If: query `*`, cursors of 24 bytes. **CONFLICT**: README.md and guarantees.md say "about 120" for any source. [guides/catalog.md]
- P56. With a catalog, a search covers 1,000 sources; a time order holds 44 unseekable ones; 107 or 52 take turns at a time. If: `fedsearch catalog` ran after each change and upgrade, and every node has the file. [guides/catalog.md]
- P57. The catalog holds no address or secret, reloads by itself, and is refused if damaged or edited. [guides/catalog.md]
- P58. In a large search, `allow_incomplete` holds about 80 failed sources; more refuse the page with their names. If: 50 of them share a site. [guides/catalog.md]
- P59. After a change of a source, a position gives the same rows or `source_reconfigured`, and undoing the change makes it valid. **CONFLICT**: other REST credentials continue in other rows, and earlier or full tokens miss some changes. [guides/changing-sources.md, guides/known-issues.md, guides/upgrading.md]
- P60. Changing an address (REST only with `scope_id`), credentials, `tls`, `proxy`, `limits`, `hedging` or the list of mailboxes, or adding a field, order or pushdown, keeps bookmarks. **CONFLICT**: a Graph list that shrinks to one mailbox voids them. [guides/changing-sources.md, guides/known-issues.md]

## Gateways, sites and replicas
- P61. A node reads all sources of a site in one request and gets the same rows in the same order as without a gateway. If: no `limits` on the entry; a proxy passes every path unbuffered. **CONFLICT**: OCR and the gateway's own memory bound change the matches. [guides/gateway.md, reference/sources/extraction.md]
- P62. Of a row that does not match, only the cursor, id and time can leave the site; a token gives the same page on every replica. [internals/architecture.md]
- P63. A network address needs authentication and TLS (or `allow_plaintext`); with tokens and client certificates set, a client needs both; `/metrics` needs them too. [guides/gateway.md]
- P64. Replacing a printed entry keeps bookmarks, and `check` reports a stale one; moving a source behind a gateway voids its positions. A gateway reloads, drains and rotates its bearer token. [guides/gateway.md, guides/changing-sources.md]
- P65. A request to a replica that refuses, falls silent or cannot reach a source is repeated on another. If: not a source's timeout, which fails the pages in flight. [guides/gateway.md]
- P66. Replicas divide a source's `limits` equally, or give it an owner with `peers`. [guides/gateway.md]
- P67. A gateway short of CPU or memory gives 503 `overloaded`; all refuse the same pages, the heaviest users and costliest source first. [guides/gateway.md]
- P68. Large replies use stripes and parity without a setting, and drop them when the link queues. If: Linux, no proxy on the node's side, and all stripes reach one process. [guides/gateway.md]
- P69. A killed, paused or cut-off owner is passed over, never reported as a source's failure; a node that cannot reach a source reads it through a peer, and answers 503 if it reaches neither. If: `peers`. [guides/operations.md]
- P70. Peers use TLS 1.3 and prove that they hold the first token key, which therefore reads every source. [guides/operations.md]

## Limits and overload
- P71. A source's `limits` hold for the whole fleet through restarts, pauses and partitions. If: `peers`, or `fleet_size` (then a share below one holds on average). Exceptions: unlinked fleets, one request for each side of a partition, cancelled requests that go on. [guides/operations.md, guides/scheduling.md, guides/known-issues.md]
- P72. Pages go before scans, exports and counts, and downloads; each gets one request in eight; users take turns; a quarter of `max_concurrency` is kept for pages. Exceptions: a slow download on one slot, counts over an undeclared quota. [guides/scheduling.md, guides/known-issues.md]
- P73. A page that queues for `source_timeout` fails with `rate_limited`; a 429 pauses all requests for its `Retry-After` (at most an hour), and a pause of `source_timeout` fails the page at once. [guides/scheduling.md, reference/sources/credentials.md]
- P74. A request is retried at most three times, within 20% of requests, and never for rejected credentials; `late` hedges stay within 12% and the limits; `off` sends none. [guides/scheduling.md]
- P75. A saturated node queues for half a second, then answers 503 `overloaded` with `Retry-After`, the costliest caller first, and stays ready. Exception: HTTP/1.1 handshakes at ten times its capacity. [guides/operations.md]
- P76. `user_limits` (32 at once and 100 a second in oidc, none otherwise) give 503 with `Retry-After`, on each node separately. [guides/access.md]
- P77. A body is one JSON object of at most 1 MiB without unknown or repeated members; errors are RFC 9457 with the listed codes; `heartbeat=true` sends a space every 15 s; `/openapi.json` has the full schema. [reference/api.md]

## Query language and matching
- P78. Words, phrases, fields, lists, `AND`, `OR`, `NOT`, wildcards, proximity, `~` and `regex()` (RE2, ignoring case) match as the tables say, with Unicode case folding in NFC, without stemming or stop words. [reference/query-language.md]
- P79. Words match across soft hyphens and zero-width characters, CJK terms match anywhere, and numbers of 4 to 12 digits match with and without grouping (except 1900 to 2099). [reference/query-language.md]
- P80. Markup in a database's or API's text is searched as a person reads it; the markup itself is a possible match. If: not `markup: false`. [reference/query-language.md]
- P81. A search returns certain and marked possible matches, and `NOT` excludes only certain ones, so an ambiguity never loses a row. **CONFLICT**: escapes, rewritten links and tagged addresses are missed in database and native fields, and the first two in subjects. [reference/query-language.md, guides/known-issues.md]
- P82. `participants:`, a bare address and `person:` match names and addresses in all party fields; the first page fixes a person's identifiers; a party without a readable address possibly matches every address. [reference/query-language.md]
- P83. A pasted list of addresses matches any of them; an ambiguous one is refused or has a `query_reading` notice. Exception: a capitalized term before a name is read as part of it. [reference/query-language.md, guides/known-issues.md]
- P84. Numbers compare exactly as decimals; a date is a whole UTC day; a missing value makes a condition false; an unreadable one makes both it and its `NOT` true, and is listed. [reference/query-language.md]
- P85. `sample:N%/SEED` selects by the SHA-256 of `SEED:SOURCE:ID`, the same every day, and a smaller sample is part of a larger. [reference/query-language.md]
- P86. A pushed filter keeps every match, and the engine filters again. **LESS** than P2: a `native` or `rest` pushdown follows the source's rules and can miss rows, with only a `source_matching` notice. [reference/query-language.md, guides/known-issues.md]
- P87. An ambiguous query, an unknown field, an unsuitable value or another product's syntax gives `invalid_query` with a position and what to write; the dtSearch and KQL translations hold. Limits: 65,536 bytes, 2,048 terms, 64 levels. [reference/query-language.md, reference/query-translation.md]
- P88. Constants and aliases act as fields, and a constant or `source:` that rules a source out sends it no request; `/v1/explain` fetches no rows and shows both filters; an unknown custodian gives a notice. [reference/configuration.md, guides/matter.md, reference/api.md]

## Extraction
- P89. PDF, Word, Excel, PowerPoint, RTF, OpenDocument, text, HTML, EML, mbox, MSG, `winmail.dat`, P7M, ZIP, tar and gzip are searched, by content and not by name, with properties, comments, hidden sheets, tracked deletions and embedded files. [reference/sources/extraction.md]
- P90. The listed encodings (six deep), base64, hex and other readings of a layout give matches or possible matches; an undeclared non-Western charset is listed. [reference/sources/extraction.md]
- P91. A part that cannot be read is listed as `PATH: REASON`, its readable rest is searched, and `unsearchable:true` finds it. **LESS** than P7: nine kinds of content are neither searched nor listed, such as wrong PDF glyph maps, wrongly declared charsets and error bodies with status 200. [reference/sources/extraction.md, guides/known-issues.md]
- P92. A file is read up to 32 MiB, 16 MiB of text, 96 MiB parsed, 10,000 inner files and 10 levels. If: it fits in 40% of `memory_limit`, or 17% with `peers`. **LESS** than P2: larger, encrypted, PST, RAR and 7z files are only listed. [reference/sources/extraction.md, README.md]
- P93. Load never makes a file unsearchable; the page fails with `overloaded` instead. [reference/sources/extraction.md]
- P94. OCR reads images and scanned pages, and unlists a file at 60% confidence on every page; a change of programs or models gives `source_reconfigured`. If: a gateway with `ocr`; at most 100 pages and 52 megapixels. [reference/sources/extraction.md]

## Connectors
- P95. All HTTP: credentials go only to `url` and `token_url`, no redirect or link is followed, plain HTTP needs loopback or `allow_plaintext`, and certificates are always verified (TLS 1.2 or later, IMAP too). [reference/sources/credentials.md]
- P96. All: `/v1/records` gives one row and its original; a cut or stalled transfer closes the connection; a scan for an id fails with `lookup_limit` after 30 s. [reference/api.md]
- P97. Native: short and empty replies, any order of members, gzip and zstd are accepted; 410 makes the engine seek again; extensions are used only if turned on. If: cursors are valid from any node, any number of times, with any limit. [reference/sources/native.md]
- P98. Native: too many rows, a match above `max_row_bytes`, any row above 16 times that, or about 1 MiB outside the rows gives `overlong_page`. [reference/sources/native.md]
- P99. PostgreSQL: read-only keyset reads with bound parameters, only of declared columns, without session state; results do not depend on locale or indexes; a rare match costs round trips and no timeout. If: version 12 or later. [reference/sources/postgres.md]
- P100. PostgreSQL: row-level security is refused unless `row_security: true`; a duplicate id gives `cursor_loop`, a null or long one `invalid_response`; unconvertible values are listed; hosts fail over. **LESS** than P7: a standby omits rows with no sign. [reference/sources/postgres.md, guides/known-issues.md]
- P101. MySQL: as PostgreSQL, in a read-only session; results do not depend on a collation; a statement scans at most 30,000 rows; invalid dates are listed. If: ids are distinct in their collation, and the printed indexes exist. [reference/sources/mysql.md]
- P102. OpenSearch: the cluster keeps no state; a filter is pushed only where the mappings guarantee no loss; a failed shard or `timed_out` fails the page even with status 200. **LESS** than P7: a stale node or replica, or a raised `ignore_above`, omits matches with no sign. [reference/sources/opensearch.md, guides/known-issues.md]
- P103. OpenSearch: closed or blocked indexes give one withheld row `(unread)` and an unverified source; one that closes or opens during a walk fails the page; a duplicate id gives `cursor_loop`. [reference/sources/opensearch.md]
- P104. IMAP: no message is marked seen; SEARCH excludes a message only where it agrees with the query; all attachment text is searched; a malformed message is searched as far as possible, and listed above the limits. [reference/sources/imap.md]
- P105. IMAP: creating, renaming or deleting a folder loses and repeats no message, and an undelivered mail that moves still comes, or the page fails. **LESS** than P2: in the interleave a delivered mail that moves comes again unmarked, also in an export. [reference/sources/imap.md, guides/known-issues.md]
- P106. IMAP: a refused folder or login is one withheld row and blocks no other; if all are refused, so is the page; a refused login is tried at most every 15 s; a link with `uid_validity` never opens another message. [reference/sources/imap.md, reference/api.md]
- P107. IMAP: Gmail gives each mail once, within `max_daily_download_bytes`. If: `/*`, no term on `folder` or `id`; the count restarts with the process. **CONFLICT**: a used-up budget gives `overlong_page`, which api.md defines as too large a reply. [reference/sources/imap.md, reference/api.md]
- P108. S3: only keys under `prefix` are searched or served, in key order and of any length; a long key may repeat rows with `may_repeat` but skips none; a page scans at most 1,200 files; there are no time orders. [reference/sources/s3.md]
- P109. S3: a refused object or directory is withheld and an archived one listed; a file matches a range by its upload time or own dates, and an unreadable one that fails it counts as unread. [reference/sources/s3.md]
- P110. Directory: each regular file is one row, hidden ones too; symbolic links are never followed; unreadable entries are withheld; a missing `path` refuses the page. **LESS** than P6: an empty mount point looks like an empty share. [reference/sources/directory.md]
- P111. REST: six paging types work; a short reply is never the end; rows that stop before an exact total or at a declared cap refuse the page, or `keyset` and `time` continue past it. **LESS** than P7: some undeclared caps cannot be seen. [reference/sources/rest.md]
- P112. REST: an entry without `max_results` or `credentials_check` is unverified; error rules catch failures with status 200; paging by time survives any change among 56 ties in one reply. [reference/sources/rest.md]
- P113. REST: a refused detail, supplement, attachment or partition is withheld or listed, and widespread failure refuses the page; an entry that narrows a preset inherits no request that shows more. [reference/sources/rest-details.md]
- P114. Presets: Redmine, Gitea, Jira, Graph and ServiceNow search the listed comments, fields and attachments, and the scope says what is left out; a hidden Gitea unit (if `units` is declared) or a Jira warning refuses the page. [reference/sources/rest-presets.md]
- P115. Graph: each mailbox gets at most 4 concurrent requests and 10,000 in 10 minutes; an unserved one is a withheld row. **LESS** than P6: a refusal during a walk can pass messages, and the position is not kept. [reference/sources/rest-presets.md]
- P116. The binary runs on Linux and macOS (tested on Linux). Jira, ServiceNow, Graph, Exchange, Gmail, Okta, Keycloak and Entra are tested only against mocks; Amazon's services and Elasticsearch not at all. [README.md, reference/sources/opensearch.md]

## Counts and term reports
- P117. A count ends with the exact total by source and UTC month, includes possible matches, and resumes from a checkpoint on any node. [guides/navigation.md]
- P118. A source that changes so that a row might count twice is counted again, and fails after three passes; `allow_incomplete` only postpones an error. [guides/navigation.md]
- P119. A term report reads the sources once and gives each term's count and unique count, by source and custodian, and names all invalid terms. If: at most 2,000 terms, 256 KiB and 10,000 words; 20,000 custodians. [guides/navigation.md, guides/matter.md]
- P120. Counts and exports give the number of unread rows, each once, or name `unknown_sources`. [reference/api.md]
- P121. `count --checkpoint FILE` resumes by itself. **LESS** than P9: a checkpoint exceeds 4,000 characters with many months or sources, and that of a report can take 512 KiB. [reference/cli.md, guides/known-issues.md, guides/navigation.md, guides/catalog.md]

## Export, ledger, catch-up, load files and manifests
- P122. `/v1/export` streams the rows in paging order, with a checkpoint at least every 10,000 rows and every 15 s of waiting; resuming from the last checkpoint loses nothing. [reference/api.md]
- P123. After any interruption, `kill -9` included, `fedsearch export` continues with no row missing or repeated; it verifies a finished export, and refuses an edited, renamed or foreign file. Its files are readable only by their owner. [reference/cli.md]
- P124. A source that stays down fails the export and keeps its position; `--drop-sources` finishes with `complete: false`. An incomplete result exits with 0 and a warning; the other codes are 1, 2 and 130. [reference/cli.md]
- P125. Exports, the Go client and the web page drop repeated rows with a ledger (32 MB for a million rows in an export). If: ids are unique; not a moved mail. **LESS** than P2: `search` and other HTTP clients have none. [reference/cli.md, guides/known-issues.md]
- P126. A catch-up appends exactly the rows that the file lacks, lists missing and moved rows, resumes, and names `unchecked_sources`. It finds rows hidden by an unverified source, or by a false `null_keys` (up to about 70 sources). [reference/cli.md, guides/known-issues.md]
- P127. A catch-up that adds nothing shows that no hit was passed over. **CONFLICT**: matter.md says so outright, but it also misses what a false pushdown omits or a source never returns. [guides/matter.md, reference/cli.md, guides/known-issues.md]
- P128. CSV escapes formulas, also after inner separators, and the given rule restores the text; JSON Lines values are unchanged; each item has its row's offset and SHA-256. [reference/cli.md]
- P129. `--originals` saves each original with its hash, and a missing one makes the export incomplete; `--list-copies` removes no row; `record --original` overwrites nothing. [reference/cli.md]
- P130. A manifest exists only for a whole export, and `complete` is false for a left-out, unchecked or rescoped source, withheld content or a missing original. Unread rows and unverified sources are recorded but leave it true. [reference/cli.md]
- P131. `--review --tag` exports exactly the tagged rows without tags or notes; a gone or forbidden row is in `missing_rows` and makes it incomplete. [reference/cli.md, guides/matter.md]
- P132. A `.dat` output is a Concordance load file with control numbers, families, natives, texts and hashes; a rerun verifies them, and a catch-up keeps the numbers. If: no OCR; messages embedded in MSG or above 256 MiB are not separated. [reference/cli.md, guides/matter.md]
- P133. The Go client builds on Windows, and retries connections, silence, 429, 502, 503 and 504, but no lasting fault. [reference/cli.md]

## Web page
- P134. The address is the bookmark, for anyone who may read its sources; `/#page_token=` takes an API token. If: tested only in Chromium. [guides/web.md]
- P135. Next and Previous ask the sources again and report a changed page; in the mixed order Previous covers only this browser's last 30 days. [guides/web.md]
- P136. Left-out sources are explained; a failed source offers retry, continue, restart and drop; badges mark new, possible, partly searched, cut, late, repeated and copied rows. [guides/web.md]
- P137. Next omits rows already seen; "Check for new rows" lists exactly those that the ledger lacks, and starts by itself on the last page; the ledger outlasts a restart. [guides/web.md]
- P138. Tags and notes stay in the browser; loading a review merges it, and different tags get `conflict`. [guides/web.md]
- P139. The browser's export has the command's manifest and resumes after a lost connection. If: at most 1 GB, without originals. [guides/web.md]
- P140. Rows stay in memory (12 pages), apart from exports and downloads; storage holds only tokens, hashes, ids, tags, notes and queries; nothing loads from other hosts, and no source text is treated as HTML. [guides/web.md]

## Sign-in and audit
- P141. A token grants nothing: each page checks every source in it, a user who lost access gets 403, and a colleague with access can open it. [guides/access.md]
- P142. Mode `none` listens beyond loopback only with a flag and checks `Host`; in both modes a cross-origin POST gets 403. [guides/access.md]
- P143. What is not granted is denied; a grant that could be too wide, or an exclusion that matches nothing, is refused; patterns select only granted sources. Source names are not secret, and `/metrics` needs no sign-in. [guides/access.md, reference/api.md]
- P144. The cookie works on every node, and signed-in users outlast a provider's outage; `fedsearch login` renews for up to 24 hours; the command sends a bearer token only over HTTPS or loopback. [guides/access.md, reference/cli.md]
- P145. A removed grant applies at the reload, a withdrawn signing key within a minute, and a disabled user at expiry. A copied cookie works until it expires, and a login code for two minutes. [guides/access.md, guides/known-issues.md]
- P146. Each page, export batch, count, explanation, opened record and refusal is audited before rows are sent, or the request is refused. The log holds queries but no rows, ids or tokens, and is not synced. If: `audit_log`. [guides/access.md]

## Check
- P147. `check` reports unknown or repeated settings with their line, probes each source, names the settings to change, and exits with 1 on a fault. [guides/check.md, reference/configuration.md]
- P148. It tests sizes, cursors, orders, ties, `null_keys`, types, pushed filters, ranges, hidden caps and anonymous rows, within the source's `limits`. If: the fault shows in a sample of the source's start. [guides/check.md]
- P149. It reports each source's class, the token's size for each order, missing indexes, stale gateway entries and mistyped `exclude_folders`, and prints contract lines and a `scope_id` that keep bookmarks. [guides/check.md, guides/changing-sources.md, guides/known-issues.md, CHANGELOG.md]

## Upgrade and reload
- P150. This release opens the bookmarks, checkpoints, manifests, gateway entries, keys and configurations of all earlier ones. **CONFLICT**: the changelog lists earlier settings that are now refused (wide grants, empty `mailboxes`). [guides/upgrading.md, CHANGELOG.md]
- P151. A stored search continues with the same rows in the same order. **CONFLICT**: guarantees.md says so of every upgrade, but an interleave that filters at a gateway changes its order, and an earlier token can lose rows after a source's change. [guides/upgrading.md, guides/guarantees.md]
- P152. No page fails in a switch between two fleets, and running exports continue. If: all nodes, gateways and balancers switch together. **LESS** than P1: mixed fleets and rollbacks are unsupported. [guides/upgrading.md]
- P153. A node reloads on SIGHUP or about a second after a file changes; requests in flight keep the old settings; an invalid file keeps them all and sets a metric. If: not `listen`, `debug_listen`, `memory_limit` or the presence of `tls`. [guides/operations.md]
- P154. A key rotation in three steps fails no page, and a reload refuses to drop the sealing key. If: each step finishes on all nodes first. [guides/operations.md]
- P155. A node is ready within 3 s; on SIGTERM it fails `/readyz`, hands over its sources, ends exports at a checkpoint, and waits `drain_delay` and then up to `source_timeout` plus 30 s. [guides/operations.md]
- P156. `${NAME}` must be set, is inserted after parsing and is encoded in URLs; relative paths start at the file's directory. [reference/configuration.md]

## Memory
- P157. `memory_limit` (at least 64 MiB) covers the whole process, and the excess gets 503. **LESS** than P11 and **CONFLICT**: a gateway at 128 MiB can exceed it with large rows, and up to 8 OCR programs take up to 2 GiB each beside it. [guides/operations.md, guides/known-issues.md, reference/sources/extraction.md]
- P158. Exports get 22%, scans with exports 28%, and all pages 45% at admission and 55% with replies, so pages always find space; reading ahead pauses first, and a page that holds memory never waits for more. [internals/architecture.md]
- P159. New pages queue for at most a second, the caller with the least memory first; an export that waits a minute for memory ends with `overloaded`; a client that reads under 256 KiB in 30 s is disconnected. [internals/architecture.md, reference/api.md]
- P160. The default of 512 MiB holds about 1,100 pushed pages or 30 scans in flight. [guides/operations.md]

## Changes since 62fbb870
- P25 is weaker: the guarantees now except a time order with a catalog or over more than 32 mailboxes. Only asking every source on every page would show such an insertion.
- P55 is stated as about 70 to 120 sources everywhere. The limits did not fall.
- P151 is weaker: a stored search of the content of files can gain or lose rows with a new extraction, and its pages say so.
- The changelog of 0.8.0 lists what a program or an operator can notice.
- The other conflicts were between a summary and the page that has the details. The summary now has the condition, and no behaviour changed:
  P18 (the memory for a file), P29 (a server that omits rows from every reply), P50 and P107 (the codes of a refused HTTP login and of a used-up download budget), P59 (credentials that see other rows, full and earlier tokens),
  P61 (OCR and the memory for a file), P81 (encodings without a second reading), P127 (hits that a source never returns), P150 (unsafe settings that are now refused) and P157 (OCR programs).
  No reply of a source shows the omissions of P29 and P127, and no client can tell which rows two credentials see without reading both, so these promises could not be kept as they were worded.
