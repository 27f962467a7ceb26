# Known bugs

[The README](../README.md#known-issues) and [the guide](../docs/guides/known-issues.md) list the open bugs that have an expected failure. This page has the others, and the state of each bug that was known at 62fbb870.
[`bugs`](bugs) has the fixes and the failed attempts.

## Open, with no test yet

Independent tests found these after 62fbb870. Those marked "by reading" were not reproduced.

### Paging
- A fuzzer once saw `late` on a row without a time in pages of 300 scanned sources, and not in their export. Its seed and five layouts of 320 such sources did not reproduce that.
- By reading: a new `max_page_size` can enlarge the plan of a token without a check of its size.
- Seen on 62fbb870 and not run again: with `read_mode: sequential`, an unchanged row without a time came twice unmarked after two deletions among such rows. A result cap still refused a REST offset token with long runs of ties after `null_keys` was added.
- The history checker twice named a healthy direct source with `timeout` under overlapping cuts of links. Not traced.

### Connectors
- Seen on 62fbb870 and not run again: after several moves within one request of a time order, a mail came twice without `may_repeat`, in 3 of about 5,000 moves.
- Unconfirmed, since they rest on a vendor's behavior: Jira may write a large number as `2.5E7`, which `25000000` misses, limit an original to 100 comments, and keep the answers of forms outside its fields.
  Graph may omit `@odata.nextLink` before more mail, Elasticsearch may provide a field only through a `passthrough` object, and ServiceNow may sort ids of mixed case otherwise than it compares them.
- A replica's delay of a site request could exceed `source_timeout`. The cap on it is the probable fix of one failed run of the promise check, and was not traced.
- By reading: with `target_session_attrs=primary`, or while the promoted host does not answer, a former PostgreSQL primary that has restarted as a primary is read.
- On Dovecot with a full-text index, the first page of `newest` reads every Date header: 0.8 s instead of 0.1 s for 60,000 mails. [No search key avoids that](bugs/imap/date-range-reads-indexed-folder.md).
- By reading: ServiceNow's probe of the scope accepts a readable column whose condition the server ignores for lack of `query_match`.

### Queries
- `person:` with a display name scans a MySQL table, and a PostgreSQL table without the indexes that `check` prints. That is [the cost of finding the name inside a value](bugs/query/person-misses-name-in-keyword.md), which no B-tree can do.
- Seen once: `subject:*` missed the subject `???`, and with `max_row_bytes: 128KiB` a search with distances of thousands of words had one more possible match than its term report.

### Exports and the web page
- The Go client's `AddedRowCount` omitted the rows before a `Save` that held mail, in 12 of 91 passes on 62fbb870. No row was lost, and the case was not run again.
- A kill while a repair publishes its manifest can need one more run.
- `allow_incomplete` on the web page covers every source.
- `download.py` has no lock on Windows.

### Limits and access
- If two nodes without `peers` overload a source without `limits` and are restarted in turn, a light caller still waits up to 7 s instead of 2.5. The probable cause is that a new node takes the other's queue for the usual latency.
- On 62fbb870, an export of 50,000 mails with one date took 19 times the CPU time of one with 5,000. Not traced.
- By reading: a count starts again from its checkpoint after each reload, so it does not advance while reloads are more frequent than its replies.
- The catalog of 1,000 sources can have 1.8 MB, and the ConfigMap of `deploy/kubernetes.yaml` holds 1 MiB.
- The rate of new scans on one node [is 25 pages/s](bugs/operations/burst-of-new-scans-collapses-a-node.md#the-share-of-the-scans), where d9fd47e2 had 33.
- The larger lease of new scans lowered their simulated rate at 512 MiB from 34 to 23 pages/s. One disturbed run of `BenchmarkOverload` then had a peak of 16 scans a second, against 21 to 24 with 62fbb870.
- A page of direct sources takes [up to 37% more CPU time](decisions/cost-of-the-fixes.md#after-the-speed-work) than with 62fbb870, mostly for the hop through a source's owner.
- A word scan of a large Maildir [has about half of its earlier speed](bugs/imap/open-folder-resets-rotated-index.md).
- Rows that are purged before an offset make each resume read a full reply, which [saturates a slow link](decisions/longer-reads.md).
- Through gateways, overload still means a p99 of 2 to 3.5 s and up to 1,000 new connections a second at a site. One second had a p99 of 1.2 s, 8 s after replicas had frozen ([the fourth table](decisions/where-the-time-goes.md#past-the-main-load)).

## Known at 62fbb870 and not closed

| No. | What happens | State |
| --- | --- | --- |
| K5 | One valid request got `internal_error` under overload through gateways. The log was lost; a cut stripe (fixed in ecb161ac) is only the likely cause. | [Three attempts did not reproduce it.](decisions/site-overload.md#failures-that-overload-caused) |
| K7 | An internal test of `service/node` failed once. Its name was lost, and it did not recur. | It cannot be traced without the name. |
| K8 | Before format 6: one bookmark once gave different rows twice in one state of the sources. The only guess, a failed fetch of the row list, is untested. | The reader has since been replaced, and [the case](decisions/intermittent-tests.md) was not run again. |
| K9 | Before format 6, seed 52: an unordered source behind a gateway gave `cursor_loop` for 5 s and then repeated a row unmarked. Cause not found. | The reader has since been replaced, and [the case](decisions/promise-check.md) was not run again. |
| K10 | Before format 6, seed 9102: an unchanged row in a long run of unordered ties came `late` although no page was incomplete. Not traced. | The reader has since been replaced, and [the case](decisions/promise-check.md) was not run again. |
| K11 | One run of `TestPromisesHoldWhileGatewayReplicasFail`, at a load of 140 on 32 cores, had 5 requests in flight for a limit of 4 during a fault. Eight further runs passed. | [Two causes were fixed](bugs/operations/limit-exceeded-after-several-faults.md) before that run, which was not traced. |
| K12 | Before format 6: an unordered source behind a gateway gave `source_changed` with no deletion (1 of 154 runs), and 2 of 2,000 counts behind a gateway gave `invalid_response` (one cause found). | The reader has since been replaced, and [the case](decisions/intermittent-tests.md) was not run again. |
| K13 | A row that is inserted, backdated or moved behind the position, or into a source that has ended, is missed. Only a catch-up finds it; `fedsearch search` and plain HTTP clients have none. | [Proof](bugs/paging/open-limits-of-positions.md). [An attempt failed](bugs/paging/insertion-after-source-end.md). |
| K14 | A delivered row whose key is edited to lie ahead comes again without `may_repeat`, for clients without a ledger. | [Proof](bugs/paging/edited-row-repeats-unmarked.md). |
| K15 | In an unordered source, rows that move or shuffle hide **unchanged** rows: 55 of 1,824 and 71 of 753 such walks, and 1 of 1,624 with edits that move rows. The source is only listed as unverified. | [Proof](bugs/paging/shuffle-around-an-unordered-position.md). |
| K16 | The same changes repeat rows unmarked: 34 of 1,824 and 50 of 753 walks; with edits, 7 rows in 1 of 759 walks on nearly final code. | [Proof](bugs/paging/edited-row-repeats-unmarked.md). |
| K17 | A cursor of an unordered source that leads far back, or a cycle in a long run of unordered ties, repeats rows unmarked; a cycle is refused only after about six times the source's rows. The brief says that looping responses are rejected. | [Two attempts failed](bugs/paging/cursor-beyond-the-history.md). |
| K18 | A source with fixed or one-row replies hides an unchanged row if it shifts back and forth between all reads. | [Proof](bugs/paging/undone-shift-between-fixed-pages.md). |
| K20 | A tie that moves within over 1,000 unordered ties, or 10 replies of them, repeats once unmarked. | [An attempt failed](bugs/paging/long-runs-of-unordered-ties.md). |
| K21 | Such a run repeats with the mark while each pass loses a tie, and fails after 255 passes. The source must be restarted. | Breaks no promise. |
| K22 | A change beside the position of an unordered source, or retention of its anchor, fails the bookmark with `source_changed` until the source is read again from its start. | Breaks no promise. [The excess over d9fd47e2 is fixed.](bugs/paging/only-consumed-row-refuses-a-source.md) |
| K24 | Offsets that shift back and forth during a read give an unchanged tie `may_repeat` (5 of 33 runs). | [An attempt was undone](bugs/paging/mark-in-unchanged-ties.md). |
| K25 | After a change in an unordered source, or in a full token, all remaining rows of a source can carry `may_repeat`. | [Proof, and two failed attempts](bugs/paging/one-change-marks-all-remaining-rows.md). |
| K26 | A full token cannot notice a change of a source's settings, so such a change can lose or repeat rows. The source is listed as unverified. | [Up to 8 changed sources are refused; more are not.](bugs/paging/full-token-drops-its-scopes.md) |
| K27 | A time order over many sources with a catalog, or over more than 32 mailboxes, misses a row that is inserted **ahead** of the position, until a catch-up. | Only a request to every source on every page would show the row, and no token holds 1,000 separate positions. |
| K28 | Bookmarks of large searches get `invalid_token` if the catalog file is lost, created anew or forked. The token alone does not resume them, as the brief demands. | Breaks no promise. |
| K29 | With `allow_incomplete`, more than about 80 failed sources refuse the page. After any change of `sources`, new large searches are refused until `fedsearch catalog` runs. | Breaks no promise: the refusal names its cause, and the token stays valid. |
| K30 | Many changes of settings void bookmarks, among them moving a source behind a gateway, any change of a REST address without `scope_id`, an upgrade of the OCR programs, and removing a token key. | Breaks no promise. |
| K31 | One token gives other tokens, and so other bytes, if a gateway ends a reply for lack of memory, or if a source mints new cursors. No row is lost. | Cut replies are fixed, but not [those that end for lack of memory](bugs/gateway/reply-ended-for-memory-changes-page.md). |
| K32 | The checkpoint of a count exceeds 4,000 characters over very many months, with a catalog (20 to 30 for each source), and in a term report (512 KiB). | [Proof](bugs/paging/count-checkpoint-size.md). |
| K33 | One row with a missing, duplicate or over-long id, or a match that cannot be cut to `max_row_bytes`, refuses its whole source until the data is corrected. | [Two attempts lost rows.](decisions/unusable-ids.md) |
| K34 | A native source that answers high offsets with 501 or 503 could not be read to its end. Its test is gone; `null_keys` now avoids the probe. | With `null_keys`, no such offset is requested. Without it, the source is [refused by name](bugs/paging/offset-limit-refuses-the-last-page.md). |
| K35 | A capitalized term before a pasted name, as in `Kickback Dana <dana@north.example>`, is read as a part of the name and dropped. A notice says so. | [An attempt failed](bugs/query/capitalized-term-before-name.md). |
| K36 | Escapes and rewritten links or addresses are not matched in a field of a database or native source, with no sign. Nor is a tagged address (`dana+legal@`) in a text field, or in one that a native source filters on. | [No filter of a store is a superset of these readings](bugs/query/tagged-address-in-a-column.md). |
| K37 | Text in a PDF font with a wrong but plausible mapping is neither found nor listed. | [Proof](bugs/extraction/pdf-unmapped-ligature.md). |
| K39 | Neither found nor listed: a phrase in a wrapped cell of a text table without rules, in a JSON array of fragments, or interrupted in every reading of a PDF; the words of two touching PDF cells. | [Further readings](bugs/extraction/undeclared-encodings-and-layouts.md) would add more false matches than finds. |
| K40 | Neither found nor listed: a compressed file in a hex dump, touching fields of other record formats, and unreadable base64 below 4 KiB. | [Listing such base64](bugs/extraction/undeclared-encodings-and-layouts.md) would list every signature. |
| K41 | If a download from S3 has status 200, an error as its body, and an `ETag` or `Last-Modified`, that error is searched in place of the object, with no sign. | [Such a reply](bugs/s3/error-with-status-200.md) passes for a replaced object. |
| K43 | A header of 1 MiB takes 0.7 s without cancellation and 13 MB outside the account. Stored markup is not charged, and an HTML body peaks at eight times its size, with at most 5.5 charged. | [HTML in REST fields, and the cancellation of markup, are fixed.](bugs/operations/converted-html-outside-the-account.md) The rest has expected failures. |
| K44 | In `interleave`, a delivered mail that is moved to a later folder comes again under a new id, unmarked. | [Fixed for exports](bugs/export/moved-mail-is-exported-twice-unmarked.md). No fix exists for a token alone. |
| K48 | A link without `uid_validity` opens another mail after the only folder was replaced. | [Proof](bugs/imap/imap-open-limits.md). |
| K52 | Gmail's download budget starts at zero after a restart or a change of owner, so Google can still suspend the account. | [An attempt failed](bugs/imap/download-budget-after-a-restart.md). |
| K53 | An OpenSearch node that has left its cluster, or a stale replica, omits the latest documents with no sign (121 of 200 in one walk). | [A node that resumes after a pause is refused.](bugs/opensearch/resumed-node-omits-documents.md) |
| K54 | A long keyword beside a shorter one in an array is missed if it was indexed before `ignore_above` was raised. | [An attempt failed](bugs/opensearch/opensearch-raised-ignore-above.md). |
| K55 | A number in Java's syntax, such as `12f`, is no possible match of a comparison that 12 fails. | Breaks no promise. |
| K56 | An index with a read block refuses the whole source behind an alias with `search_routing`, or with a filter beside other names. | [Other aliases are fixed.](bugs/opensearch/read-block-behind-an-alias.md) |
| K57 | A list of numbers is up to 150 times slower than words on OpenSearch, and can time out. | [A request is three times as fast, and the list still selects most documents.](bugs/opensearch/opensearch-lists-time-out.md) |
| K58 | With several hosts in a `dsn`, a PostgreSQL standby with a slow or silently broken link, or a MySQL replica without `read_only`, omits rows with no sign. | [No reply of the standby](bugs/postgres/lagging-standby.md) shows either. |
| K59 | A database pool whose connections are all dead and busy waits for their timeouts. A host that accepts logins and hangs on queries is not passed over. | [Such a host is passed over](bugs/postgres/host-that-hangs-on-queries.md), but if only its table hangs, only for another PostgreSQL primary. A request on a dead connection still waits for its timeout. |
| K62 | A false `pushdown`, `null_keys`, order, `response.max_results` or `credentials_check` loses rows with no sign. `check` tests only a sample, and a catch-up misses the rows of a false `pushdown` too. | [Proof](bugs/rest/rest-false-pushdown.md). |
| K63 | A pushed text misses a word with markup, a soft hyphen, a zero-width character, a CJK line break or a Turkish i. | [An attempt failed](bugs/query/pushed-text-invisible-differences.md). |
| K64 | A pushed keyword misses an address inside `Name <address>` or a list. | [Proof](bugs/query/keyword-with-several-mailboxes.md). |
| K65 | An undeclared result cap ends a walk early if it lies in a long last run of unordered ties, in an order without a key or time, or before an empty last reply. | [Only a second pass of every list would show it.](bugs/rest/rest-hidden-result-cap.md) |
| K67 | Bookmarks fail with `source_reconfigured` when a list of Graph mailboxes shrinks to one, unless a comma follows it. | [Two attempts failed](bugs/rest/graph-last-mailbox.md). |
| K68 | If Graph's refusal of a mailbox starts or ends during a walk, the walk passes messages; one withheld row says so. A refused guest or user without an address has no row in ordinary searches. | Breaks no promise. |
| K69 | Without `units`, Gitea's omission of all issues or all pull requests may only list the source as unverified. | [An attempt was undone](bugs/rest/gitea-hidden-unit.md). |
| K71 | Jira, ServiceNow, Graph, Exchange, Gmail and the sign-in providers are tested only against mocks; Amazon S3, Amazon OpenSearch and Elasticsearch not at all. | No account of these services was available. |
| K75 | The web page's check shows a moved mail as new and its old id as gone, if a page had shown the new id. Rows that were on screen only briefly are listed again. | [That state](decisions/web-ledger.md) equals a copy whose original was deleted. |
| K77 | A token of an earlier release misses many changes of a source's settings, and then loses rows instead of failing. Pages only "usually" list the source as unverified. | [Proof](bugs/operations/unpinned-settings.md). |
| K78 | A search that read a gateway of 0.3.0 or earlier through nodes of another version can miss or repeat rows. | [Proof](bugs/gateway/gateway-order-without-cursor.md). |
| K79 | A stored interleave that filters at a gateway continues in another order. Stored walks over a source without `null_keys` lose Previous, and a search of 0.6.0 fails if a proxy prefix changes. | No row is lost, and [the guide](../docs/guides/upgrading.md#searches-and-exports-of-earlier-releases) names each case. |
| K80 | An early token gives different rows for large files on processes with different `memory_limit`. | [Proof](bugs/operations/memory-limit-decides-rows.md). |
| K82 | A resumed export of 0.3.0 or earlier reports a saved original as missing if its record was deleted. | [An attempt failed](bugs/export/original-without-receipt.md). |
| K83 | No earlier release reads this one's tokens or gateway protocol, so a rollback loses every new bookmark and checkpoint, and a rolling update fails pages. | Breaks no promise. |
| K84 | With TLS and HTTP/1.1 clients at ten times its peak, a node's served pages wait seconds for a connection. With few descriptors, it still serves only 6 to 14% of the peak. | [The collapse is otherwise fixed.](bugs/operations/dials-of-overloading-clients-collapse-a-node.md) |
| K86 | At full size, the p99 through gateways was 2 to 4 s from 2,000 pages/s. With TLS, idle connections can take over a quarter of `memory_limit`. | [A saturated source](bugs/gateway/gateway-queues-for-saturated-source.md) and [a costly one](bugs/gateway/costly-source-bounds-federation.md) are fixed. [A shorter wait](decisions/site-overload.md#a-shorter-wait-before-shedding) was not kept. |
| K87 | A source that times out on one replica fails the pages in flight. One replica's 503 with `Retry-After` pauses the whole source. | No fix was tried. [Downloads](bugs/gateway/download-from-frozen-replica-hangs.md) are fixed. |
| K90 | Groups of processes without a link, such as the two fleets of an upgrade, each use a source's whole `limits`. | [Proof](bugs/operations/limits-of-processes-without-a-link.md). |
| K91 | In a partition, each group sends at least one request at a time (11 in flight for a limit of 4 in one run). | A group cannot tell a partition from the end of the others, as in [that proof](bugs/operations/limits-of-processes-without-a-link.md). |
| K92 | A source that goes on with a cancelled request exceeds `max_concurrency`. | PostgreSQL and [MySQL](bugs/mysql/abandoned-statements-exhaust-connections.md) end such a statement. An HTTP source can only be disconnected. |
| K94 | With one slot, a slow download without byte ranges fails pages with `rate_limited`. | [Proof](bugs/operations/download-takes-the-only-slot.md). |
| K95 | Counts that exceed an undeclared quota with a long `Retry-After` delay other users' pages. | [Proof](bugs/operations/finding-a-quota-delays-pages.md). |
| K96 | Resuming can be slow, and the manual lists the missed targets. No run had over 200 nodes, where the brief names up to 1,000 machines. | [The p99 is twice the floor over 60 uneven sources, and 1.3 to 1.5 times through sites.](decisions/where-the-time-goes.md#the-fourth-table) |
| K97 | About 4% of random walks take over twice the requests of a sequential read. | [Unchanged by the speed work.](bugs/paging/walk-exceeds-the-request-bound.md) |
| K98 | A copied session cookie works after sign-out until it expires, and a login code can be redeemed twice within two minutes. A disabled user keeps access for the session (15 minutes by default, up to 24 hours). | [Proof](bugs/access/credentials-cannot-be-revoked.md). |
| K99 | The first token key also admits peers, and an owner does not check grants, so that key reads every source. | Breaks no promise. |
| K101 | An explanation names the sources for which its caller has no grant. | A client needs the names to tell whether its export lacks a selected source. [`/metrics` is fixed.](bugs/access/metrics-at-the-public-address.md) |
