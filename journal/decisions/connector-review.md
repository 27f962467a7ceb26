# Reading the connectors against their systems

A reader who had not written the connectors looked for rows that are lost without an error. The conformance suite cannot
find most of these: its reference is the connector's own unfiltered stream, and its documents are small and well-formed.

## What was checked, and against what

| system | source | finding | outcome |
| --- | --- | --- | --- |
| IMAP | Dovecot 2.3.19, run | 7 of 9 long or deeply nested messages were not found by a phrase at their end, and were returned for its `NOT` | all found; see below |
| IMAP | dovecot/core `message-date.c`; 20 unusual Date headers, run | a date filter omitted 4 messages: comments, unusual names of days and months, a zone of 99 hours | the parser accepts Dovecot's grammar, and messages that the server cannot date are in every range |
| IMAP | the code | an HTML part was dropped if its set of words was in the plain part, which loses a phrase that a link's address interrupts there | dropped only if its words occur in sequence |
| IMAP | go-imap `imapclient/fetch.go` | an unsolicited update of flags can be taken for the reply to the second FETCH, which left the text empty | retried |
| IMAP | Dovecot and a scripted server, run | empty mailbox, expunged UIDs, wrong password, connection lost between pages | no fault |
| PostgreSQL | 15, run: 18 column types, `citext` ids, column privileges, a read-only role, partitions, a materialized view, `SQL_ASCII`, unusual Unicode | a JSON object was searched as JSON text, so a word after `\n` was missed; `inet` gained `/32` | both fixed; a domain over a domain as a time is refused with advice |
| PostgreSQL | pgx `pgconn/config.go` | without `sslmode`, any certificate or plain text was accepted | `verify-full` for remote hosts |
| OpenSearch | 3.5, run | an alias, a multi-field, a `copy_to` target and a field excluded from `_source` never matched; a closed index under a pattern was left out | refused, with the cause |
| Redmine | 5.0.4 `application_controller.rb`, run | a wrong key gives 200 and the public issues; the test server had hidden this by requiring a login | `request.credentials_check` |
| Jira Cloud | MrRefactoring/jira.js#418, n8n-io/n8n#16325 | an expired token gives 200 and no issues | refused by the header `X-Seraph-LoginReason` |
| Graph | microsoft-graph-docs-contrib `user-list-messages.md` | `$skip` counts store items, so a deletion can skip a message | `paging.type: time` |

The presets for Gitea and ServiceNow, the credentials code and the run-ahead cursor were read without a further source.

## Long mail

| option | outcome |
| --- | --- |
| Cut the text and say so in the row | The earlier design. A row that does not match is never shown, so nobody saw the mark. |
| Refuse every message beyond `max_row_bytes` | Rejected on paper: one log file blocks every walk through its mailbox. |
| **Filter the whole message, then shorten the row so that the filter gives the same result** | Chosen. The result is checked on the shortened row, and a difference is a refusal. |

Passages are elements of an array, because any separator in one string either lets a phrase match across it or is a word.

On the SpamAssassin public corpus, all 6,046 messages are read in each order. Three date ranges and two text queries give the
same counts with pushdown on and off, and with `max_row_bytes: 16KiB`.

## Graph

An overlap with a stored `$skip` was rejected on paper: rows do not show their index among the store items, so no overlap
is known to be enough. The time keyset that Redmine uses needs `$skip` only among ties, and only as a lower bound, which a
count of store items preserves. It assumes that Graph orders ties in the same way in every request.

## Buffered REST replies

Paths may address any part of a reply, so it is buffered. A semaphore in the connector would let one slow source hold up
the others, so the buffer is charged to the page's lease instead. 300 concurrent pages, each with an 8 MiB reply that
stalls for 300 ms, on 6 shared cores with `memory_limit: 512MiB`, in three alternating runs:

| | peak resident MiB | 200 | 502 | 503 |
| --- | --- | --- | --- | --- |
| before | 1,619, 1,564, 2,250 | 219, 235, 299 | 62, 65, 1 | 19, 0, 0 |
| after | 498, 509, 523 | 47, 48, 55 | 0 | 253, 252, 245 |

## The default of `max_cursor_bytes` stays 40

PostgreSQL sources that fit in a token without deferral, for a query of two terms:

| `max_cursor_bytes` | 9 | 17 | 24 | 32 | 40 |
| --- | --- | --- | --- | --- | --- |
| `interleave` | 121 | 90 | 74 | 59 | 51 |
| `newest` | 81 | 66 | 55 | 48 | 42 |

17 fits sixty, but refuses a text id of more than 16 bytes in mid-walk, even with one source. 40 costs a large federation
a refusal on its first page, and `fedsearch check` names the setting. The id's type is known only after a connection, which
a plan must not depend on. Not tried: planning with 17 and allowing 40, which needs both numbers in the token's size bound
and makes sixty sources with long ids replay on every page.

## Word search over IMAP still downloads the messages

No SEARCH is a superset on every server. Adding "or has an HTML part" would cover split words, but RFC 9051 allows
matching by stems, a full-text index drops stop words, and no capability reveals either. The gateway remains the answer.

## What can still be missed

- A server other than Dovecot that reads a Date header that `parseDate` rejects omits that message from a date filter.
  `time_source: arrival` and `server_search: none` are exact.
- Redmine's key is checked every 10 s, so pages in the seconds after its revocation hold only public issues.
- A `constant_keyword` that documents leave out of `_source` never matches.

## Test time

On two shared cores Redmine took 128 s with a cache of identical requests alone, and 41 s with fewer limits and queries.
A larger Ruby heap gained nothing. Gitea takes 13 s with the cache.
