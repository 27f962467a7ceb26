# Checking the promises on live sources

## The problem

The engine's own simulation shares its author's assumptions. Token format 2 needed a check whose expectations come from
the requirements alone: a matching row that exists unchanged for the whole walk comes exactly once, and a source with a
key never loses its position. The checks here were written without reading the engine's code, before format 2 existed.

## Three checks, and what each found

| check | format 1 | first build of format 2 |
| --- | --- | --- |
| a table of changes by class of source (`e2e/live_test.go`, `live_cost_test.go`) | most cases failed | all passed |
| random changes next to the position (`e2e/random_live_test.go`) | 31 of 120 seeds failed | 21 of 990 failed |
| a recorded history under load (`workloads/live.yaml`) | 175 wrong pages of about 3,500 | 61 of about 14,000 |

The table found nothing in format 2, because the engine was written against the same examples. The random changes found
nearly everything, at 30 seeds a second. Two choices made them effective: a change begins within its own length of the last
delivered row, and half of the changes wait for one or two more requests, so they fall inside a page.

| fault | found by |
| --- | --- |
| the last row, edited together with its neighbours, was followed to its new place, and unread rows were skipped | random changes |
| newest first, the same edit repeated unchanged rows with no mark | random changes |
| after several deletions the search stepped back too little, and skipped one row | random changes |
| an empty reply vouched for a cursor that hid an offset, behind a gateway | random changes |
| in a run of ties longer than a reply, deleting the last row skipped the next reply | random changes |
| a walk behind a gateway gave empty `scan_limit` pages for ever after its last row | three page sizes on unchanging sources |
| the search for a deleted row took 10 to 18 s in one page, so that clients timed out and began it again | the history, at real round trips |
| an expiry or an arrival inside a page was reported as a lost position | the history |

One fix brought two new failing seeds and the endless walk, so every fix needs a run of some thousand seeds:
`go test ./e2e -run Random -live-seed N -live-seed-count 330`. The default seeds are too few to show a fault that 1 in 500 has.

## The last run of format 2

On c7702ff, 990 seeds of random changes passed, and 660 behind a gateway. `live.yaml` recorded 12,401 resumes, 10,259 of
them after a change and 2,070 after a node failed, with no violation; 5,661 of its 565,295 rows were marked `may_repeat`,
and 145 pages restarted a source without a key. `faults.yaml` recorded 10,235 resumes with no violation, and named only the
sources that had a fault. Reopening a 1-in-500 page over 3 sources fetched at most 200 rows in the interleave, and 34,529
and 39,695 in the time orders.

## Where the oracle was wrong

It began with a stricter rule than the promise: no version of any row may come behind the position. Three kinds of report
were false. When every delivered row of a source without a key is deleted, reading it from the start is exact, and may
deliver an edited row that lies before the old position. The same holds for a backfilled row without a time, or in a tie.
And one delivered row does not show in which direction a descending source is read. The strict rule now covers unchanged
rows, and changed rows whose time is unique in an ascending source with a key.

It also rejected every `may_repeat` on a source with a key. The engine marks rows on purpose in a run of ties or of rows
without a time, when a change leaves it no proof of which it has passed: 5 of 15,252 resumes in `live.yaml`. That is short of
"no row is repeated on a seekable source", and within "doubt ends in a marked repeat". An exception for runs under 8 rows
did not cover the cases, so the oracle now allows the mark on any tied row of a source that has changed, and on no other.

## Format 3: what the history could not show

The oracle does detect a lost row, an unmarked repeat and a differing replay (`TestEachCorruptionBreaksItsPromise`). It had three
faults, now fixed. It accepted a row that was deleted before the request, it did not measure export checkpoints, and it rejected
the mark on an inserted tie while allowing it on the rest of that run.

The larger gap was in what the workloads do. They reopen a bookmark only at once, and never go back, count, reload or use a gateway.
A simulated source computes its rows from their index, so it cannot insert a row in the middle, edit one in place or reorder ties.
The oracle keeps one position for each source, so it could not check any of those. `live.yaml` passed on the first build of format 3,
which had the faults below.

So `e2e/promises` has sources of its own, which keep every version of 600 rows each, and a checker that compares sets. A request with an
earlier token starts a branch of the walk, and each branch must keep the promises by itself. A source may be named only if the record
explains it, and every walk must end after the last fault. 23 corruptions of a correct record test the checker.

| fault | effect | test of the fix |
| --- | --- | --- |
| After a tie was inserted, the previous page and then its next token skipped the whole run. | lost rows | `TestNextPageReturnsFromThePageBeforeARestartedRun` |
| An insertion shifted the probe behind rows without a time. They came as ties of the last time, and again at the end. | unmarked repeats | `TestRowsWithoutATimeComeOnceWhileOffsetsShift` |
| As many arrivals as rows without a time made a source's months add up to its total. | `count_without_time` too low | `TestCountUsesOnlyAnExactOwnCount` |
| Ties reordered behind a gateway, or around the anchor of a long run. | false `cursor_loop` | `TestTiesThatReorderDuringAPageAreNoCursorLoop`, `TestLongRunThatReordersAroundItsAnchorIsNoCursorLoop` |
| Deletions between pipelined requests removed the anchor and all later rows. | false `cursor_loop` | the test of shifting offsets, in 1 of 80,000 seeds |
| After a reload, the old queue went on granting its waiting permits. | 7 requests in flight for a limit of 4 | `TestPermitThatWasQueuedBeforeAReloadWaitsForTheNewQueue` |
| A cancelled HTTP/1.1 request freed its slot while the source still worked on it. | 5 in flight after a reload | `TestCancelledRequestCanWaitForItsResponse` |

The lost rows showed once in about 15 runs, and the wrong count in none. Both showed within minutes with 150 rows a source, replies of 10 to 100
rows, one row in 7 without a time, pages of 1 and 2 rows, and `-changes 900`. Small sources put far more changes next to a position.

The first checker was stricter than the documents in five ways. It now allows marks in changed ties that ids order, a repeat in a
long unverified run, `cursor_expired` after two expiries within one request, the short timeout after an incomplete page, and a `late`
row of a previous page that comes again. The first two were missing from `docs/guides/guarantees.md`. It also counts a request as in flight
for only half of its latency, because a source notices a cancellation late.

### What remains

- A source that changes during several consecutive attempts can be named with `cursor_loop` instead of `source_changed`. The checker
  rejects that, and 3 of 12 runs with `-changes 400` failed for it (seeds 50, 51 and 52).
- With seed 52, an unordered source behind a gateway kept that code for 5 s, and then repeated a row without the mark. The cause was not found.
- In `oldest`, a row without a time that is inserted during the walk can come last, and not marked `late`. The promise covers only
  unchanged rows, so the checker allows it.
- Once in about 45 runs, during a reload, two pages were refused because a gateway's source failed with a bare status 400. Their
  retries succeeded. The likely cause was found after the run below. Go's server answers 400 if `ReadHeaderTimeout` passes on an unused warm
  connection just as a request arrives, as it did for 629 of 6,000 requests that were sent at that moment. The HTTP/1.1 pool now sends such a request once more.

### A run on an early build of format 3

On d8ecad8, on a shared machine, with the unused seeds 101 to 106 and `-rounds 3 -clients 60`. Each run has 4 nodes, 2 gateways and 60
sources. In all, one node was killed 18 times, and so were all nodes at once. There were as many pauses, restarts, reloads and faults of a gateway.

| promise | cases | violations |
| --- | --- | --- |
| 1. same token, same bytes | 16,485 pages compared, of which 9,841 bookmarks and 269 previous pages | 0 |
| 2. every unchanged row once | 7,097,058 rows in 7,325 finished walks, 4,155 of them across changes; 4,614 bookmarks reopened after a change; 46,314 rows marked | 0 |
| 2. one order at any page size | 556,664 rows compared between walks | 0 |
| 2. previous pages | 3,877 | 0 |
| 2. counts | 371, of which 67 lost their node | 0 |
| 3. no position lost | 73,180 pages, 7,812 after a node failed; 851 export batches and files, 34 after an interruption; every walk ended | 0 |
| 3. no row stored | 174,434 log lines, 138,532 lines of metrics, 78,057 replies with their profiles; no file created | 0 |
| token length | the longest had 3,999 characters | 0 |
| 4. failed sources named, and no others | 6,015 | 0 |
| `limits` at the source | 123,658 requests; the largest burst was 0.73 s of the quota; at most 4 in flight for a limit of 4, and 8 while an owner changed | 0 |

With seed 107, `live.yaml` recorded 10,698 resumes, `faults.yaml` 13,326, and `kill-third.yaml` with 600 walks 47,160, all without a violation.

That run did not cover PostgreSQL, IMAP, S3, OpenSearch, a partition between nodes, TLS, OIDC, key rotation, `start_time`,
`drop_sources`, or tokens of earlier formats.

## Allowances that were wider than the guarantees

| the checker allowed | it now requires |
| --- | --- |
| any code, until 3 s after any fault of the source | the code of that fault; only `timeout` gets the 3 s |
| `may_repeat`, or a loss in unverified ties, after a fault or an expired cursor | a change of rows; for a mark in unordered ties, a change of that run |
| `source_changed` for unordered ties after any change in the walk | a change during that request |
| `rate_limited` for any source with `limits` | a wait of `source_timeout` |

It also checks `Cache-Control`, that a page lists each unordered source as unverified, and that it lists no seekable keyset source whose rows all have times.
Three allowances remain wider. The rate has a bucket of one second, because the source sees arrivals on a busy machine. Twice `max_concurrency` passes during any
fault of a node. One listing as unverified covers all long runs of that source in the walk.

## The last run

On 6bf469a, with `-rounds 3 -clients 60` and three or four shared cores for each run. Nodes were killed, paused, restarted, reloaded and partitioned.
The unused seeds were 9101, 9102 with `-changes 400`, and 9103 with `-rotate-key`. Only 9101 passed.

| promise | cases | violations |
| --- | --- | --- |
| 1. same token, same bytes | 10,858 pages compared | 0 |
| 2. every unchanged row once | 4,961,667 rows in 5,006 finished walks; 32,063 marked; 3 repeated without the mark in unverified ties, and none lost there | 0 |
| 2. order | 364,511 rows compared between walks | 1 |
| 2. previous pages; counts | 2,420; 199 | 0 |
| 3. no position lost, no row stored | 53,445 pages, 4,495 after a node failed; 468 export batches and files | 0 |
| 4. failed sources named, and no others | 2,943 | 0 |
| `limits` at the source | 92,155 requests; 11 in flight for a limit of 4 while four nodes were cut off from each other | 1 |

With seed 9104, `live.yaml` recorded 17,144 resumes and 764,610 rows without a violation. 999 of its pages were refused or incomplete with `source_changed`.

### Open faults

- Seed 9102: an unchanged row came with `late`, although no page was incomplete. It lay in a long run of unordered ties, and the page listed its source
  as unverified. It was neither lost nor repeated. The cause was not traced, and the guarantees do not name this case.
- Seed 9103: step 2 of a key rotation put 5 requests in flight for a limit of 4, as it had in 2 of 4 earlier runs. That step closes the owner's links. By the code, the
  owner then frees the permits of requests that are still at the source, and a successor takes the closed link for a dead owner. Holding such a permit for a second, and
  asking the owner once more, passed 4 runs. A unit test that closes the links still failed at times, so that change was not kept.
- One run without a rotation had 5 in flight, 555 ms after a fault of a node had ended. The checker allows that for 500 ms. The cause was not found.

## The check of format 6

The checks above use simulated sources, whose cursors and ids are regular. This one added real servers and irregular data. Its expectations
come from the requirements and the manual. The further checks were scripts that drive the binary over HTTP, and they are not in the repository. Each fault
that they found has a Go test beside its fix.

### What it found

| fault | how often | fix and test |
| --- | --- | --- |
| In an IMAP folder with gaps in its UIDs, a cursor listed upcoming UIDs below its own. That token then failed with `source_reconfigured` for ever. | in 9 of 912 walks of unchanging mailboxes, or in their counts | 4804e201, `TestEveryCursorOfAPageDecodes` |
| A range kept the cursor of a following reply when its end changed, and sent it with the new filter. A healthy source answered 400, which could refuse the page. | in 2 of about 2,300 seeds of the random tests behind a gateway; in 44 of 1,523 walks with replies of 4 to 20 rows and long ties | 4de3cb13, `TestResumeSendsACursorOnlyInTheRangeThatIssuedIt` |
| The anchor of an unordered source was deleted, and an edit moved its neighbors to the head. All consumed rows came again without the mark. | in 3 of 1,624 walks with edits that move rows | dd5b399c, in `moved_rows_test.go` |

`e2e/promises` passed with all three faults. The first needs a real mailbox from which mail was deleted. The second needs a source that binds each cursor to its
filter, and ties longer than a reply. A script that drew only such sources showed it in its first minute.

### Unordered sources

`anchor_locate.go` was checked with sources of 6 to 300 rows and six kinds of cursor, directly and through a gateway. A change began within a few rows of the
anchor. After `source_changed` the client retried, and then restarted the source. Every walk ended or was refused.

| changes, on 75e3c777 | walks | lost an unchanged row | repeated one without the mark |
| --- | --- | --- | --- |
| insertions, deletions and edits in place, in up to four bursts | 7,326 | 0 | 0 |
| the same, before 7% or 25% of all requests | 12,084 | 1 | 0 |
| edits that move rows | 1,624 | 1 | 4 |
| rows that move or shuffle without an edit | 1,824 | 55 | 34 |
| groups of four rows that shuffle before 30% or all of the requests | 753 | 71 | 50 |

The last three lines are the documented limit of an unverified source. In the traced losses after edits, a move and a deletion cancelled out, so the anchor kept its index
and its successor. The loss in the second line had fixed pages, for which two opposite shifts within a page are a documented limit. It did not recur in ten runs of its seed, but
[a later test](../bugs/paging/opposite-shifts-at-a-page-end.md) showed losses of that kind. The manual said that a source which shuffles always fails before a row repeats, and was corrected.

### The last check

It ran on e00c6417, on a loaded machine, with unused seeds. It found no wrong answer.

| check | cases |
| --- | --- |
| `e2e/promises`: failing nodes (seed 61101) and failing replicas (61102), both with `-rounds 2 -clients 32`, and 1,000 sources with a changing catalog (61103) | 10,943 pages, of which 1,578 were compared with a repetition; 1,337,288 rows in 1,097 finished walks, 737 of them across changes; 34 counts; 111 export batches and files; the longest token had 3,999 characters |
| PostgreSQL, MariaDB, OpenSearch, Dovecot, MinIO and Gitea, directly and through two replicas on links with 1% loss, with TLS and bearer tokens | 471 walks, 216 of them across some of 2,330 changes; 154,685 rows; 375 pages compared; 69 counts; 21 refusals of bad credentials or missing grants. Nodes were killed 11 times. A replica was killed, stopped, frozen or cut off 13 times, and no page named a source. |
| the upgrade from d9fd47e2 | 78 of those walks began on that release; 9 killed exports were resumed, and their catch-ups added nothing; the checkpoints of 6 counts and 9 export streams were resumed |
| the random tests of `e2e`, seeds 740000 to 740329 | 6 tests, 3 of them behind a gateway |
| unordered sources with insertions, deletions and edits in place | 1,380 walks |
| long ties with cursors that are bound to their filter | 330 walks |
| mailboxes with gaps in their UIDs | 264 walks |

These ran on 4158fb43, which lacks only a change to the choice of a replica.

| check | cases |
| --- | --- |
| the histories of `live`, `kill-third`, `site-replicas`, `thousand-sources`, `overload-scans` and `overload-sites`, the first two, `thousand-sources` and `overload-scans` with fewer walks | 41,584 resumes without a violation |
| bookmarks, next tokens and previous tokens of d9fd47e2, through up to two gateways | 117 resumed walks |
| extreme ids and times, collations and unusual paths in SQL, OpenSearch, S3 and a directory | 308 walks |
| words and phrases of 400 real mails: pushdown against a copy without it, and this build against 75e3c777 | 93 queries |
| OpenSearch indexes that close, open or get a read block | 23 finished walks; 4 were refused with status 403 |
| rows of up to 750 KB from 32 clients, with a `memory_limit` of 128 MiB | 107 walks, with 297 refusals for overload |
| unordered sources with edits that move rows | 759 walks; 1 repeated 7 rows without the mark, as an unverified source may |

The check did not cover the sign-in of a browser or of `fedsearch login`, the web page, or the presets other than Gitea. Loopback has no round trip that the kernel
can measure, so it did not cover the stripes that such a round trip starts either.

### What remains

- With those large rows, a gateway's peak resident memory was 135, 206 and 217 MiB for a limit of 128 MiB, and 162 MiB on 75e3c777. With the default limit and 128 clients it stayed
  below the limit. The known issues state this.

## The main job while nodes are killed

`fedsearch workload check` found no violation in the histories of these two runs of 046bdb07.

| Workload | Faults | Rows | Resumed pages | Of those, after a node failed |
| --- | --- | --- | --- | --- |
| `live.yaml`, seed 311 | its own | 826,568 | 18,840 | 2,772 |
| `thousand-sources.yaml`, seed 312, for 20 s | one node killed for 3 s, then both for 1 s | 207,750 | 4,016 | 498 |
