# IMAP: one round trip for a bookmark, two for the next page

## Problem

A bookmark on real mail scanned its page again: 26 to 101 round trips for a rare word. A page in a time order took 7 to 29, and
Previous on a word timed out. A request held 100 messages, and a clock made it smaller after a slow one, so one token could give
different pages.

The figures are from Dovecot 2.3.19 on Maildir, on a shared host of 32 cores with a load average of 40 to 100. The messages are
bodies of the SpamAssassin public corpus with generated senders and weekday dates over three years, 0.2% of them invalid or far off.
One sender has 1 message in 50, and the rare word 1 in 500. "Folder" has 20,000 messages. "Mailboxes" has 5 of 12,000, in 3 folders each.

## What the server costs

| operation, for each message of the folder | first time | cached |
| --- | --- | --- |
| SEARCH by a header | 74 µs | 3 µs |
| SEARCH by date | 46 µs | 0.6 to 1.7 µs |
| FETCH of Date and Message-ID | 47 µs | 9 µs |
| FETCH of the header fields, the structure and 64 KiB of text | 88 µs | 40 µs |
| EXAMINE and the first FETCH of a body | 10 µs | 4 µs |

So 80,000 messages cannot be read on one connection in less than 3.2 s, and opening a folder of 20,000 costs a whole round trip of 80 ms.

## Design

A request lists its messages, and then downloads them. Locators skip the first phase.

| option | verdict |
| --- | --- |
| Cache each message's date on the owner | Not built. It would make a time order trivial, but it is an index of the source's rows, and a node without it would be slow. |
| SORT with PARTIAL | Not built. It takes 18 to 42 ms, but gives no dates to merge folders by, and the server reads some dates differently. |
| The spacing of the matches, in 7 bits of the cursor | Chosen. It sizes the next search, so that `SEARCH RETURN (SAVE)` and `FETCH $` get the dates of a period in one round trip. It replaces the probes of 1 and 16 days. Released cursors had no spare byte, so it uses bits that they never set. |
| Search the folders that the connection last saw, in the round trip of the listing | Chosen. The plan is made again from the listing, and only results that cover it are used, so the reply does not depend on the connection. |
| Raise `MaxPageSize` | Rejected: it fixes the turn length and a gateway's markers, and so the row order of stored tokens. `MaxLimit` is separate. |
| One pool whose connections change mailbox | Replaced by a pool for each mailbox. Its connections logged in inside the request, and none was warm. |

A reply of 4,096 messages is parsed as it arrives. Its length is the longest prefix within a fixed cost, which does not depend on the
order in which the parsers finish.

## Results

Wall time in round trips of 80 ms, on one node; the range over 3 to 14 pages of one run. Pages have 50 rows, or 10 for the rare word.
The wire round trips of the new code are in parentheses. The rest is the server's time and ours.

| | reopen, 4153d1c | reopen, now | next page, 4153d1c | next page, now |
| --- | --- | --- | --- | --- |
| folder, sender | 2.2 to 3.8 | 1.12 to 1.24 | 2.2 to 3.7 | 2.2 to 4.1 (2 or 3) |
| folder, rare word | 26 to 32 | 1.07 to 1.08 | 27 to 31 | 3.5 to 8.7 |
| folder, sender, `newest` | 5.7 to 11 | 1.11 to 1.22; 2.0 on the last page | 7.1 to 13 | 3.4 to 5.2 (2 or 3) |
| folder, rare word, `newest` | 97 to 101 | 1.08 to 1.11 | 97 to 101 | 6.3 to 18 |
| mailboxes, sender | 2.7 to 8.3 | 1.11 to 1.20 | 2.6 to 13 | 2.7 to 4.0 (2 or 3) |
| mailboxes, rare word | 29 to 31 | 1.12 to 1.26 | 33 to 38 | 11 to 16 |
| mailboxes, sender, `newest` | 8.0 to 17 | 1.17 to 1.35 | 8.0 to 29 | 3.2 to 3.8 (2) |
| mailboxes, rare word, `newest` | not run | 1.09 to 1.18 | 117 to 128 | 9.8 to 10 |

| what one change gained alone | without | with |
| --- | --- | --- |
| `MaxLimit` 4,096 in the engine: count of the rare word in 80,000 through a gateway 80 ms away | 13.3 s | 5.8, 6.0 s |
| Section names in the locator: bookmarks of a sender that took two round trips | 5 of 46 | 0 of 46 |
| A second search of a request reuses the dates of the first: the last page of `newest` | 4 round trips | 3 |

In three alternating runs that count took 16.7, 16.4 and 16.4 s with 4153d1c, and 6.8, 7.1 and 6.3 s now. It costs 20 to 24 s of CPU, spread
over HTML, MIME and JSON, so a gateway needs about four cores for that. Without a gateway it takes 9 to 10 s on a link without a bandwidth limit.

After 130 idle seconds, bookmarks took 1.12 and 1.26 round trips. With Dovecot's cache deleted, five simultaneous searches for a sender
in `newest` over 200 ms took at most 2.1 s on the folder, and 3.0 s on the mailboxes.

## What failed

- **One negated search in place of two.** `substring-test NOT key` gives the messages to exclude, and halves the cost of a header search. The
  conformance suite lost 12 of 93 rows with it, on `time>=A OR time>B OR message_id:x*`. The same tree without NOT is answered correctly.
- **`RETURN (MIN)` as a cheap test for a full-text index.** Dovecot does not stop at the first match: 73 ms, as for all matches.
- **`HEADER X-MS-Journal-Report ""`.** Cyrus does not find a field without a value, so the key also accepts the Message-ID of a report.

A new test also showed that Dovecot uses its index only if a search has a key on the body. The test for an index ran without one, so
`server_search: text` lost messages there. It now has such a key whenever the search does.

## Live folders

Walks with a random change after every page, on the old and the new code, lost or repeated no message. On Cyrus 23 and 20 of 350 ended
with `source_changed`, and on Dovecot 0 and 2 of 700. In 7 and 10 of those 700, Dovecot refused a command of the client that made the
changes; [imap-folders.md](imap-folders.md) describes a likely cause.
