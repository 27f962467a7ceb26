# IMAP: a page in one round trip, many mailboxes, and the CPU of a scan

## Problem

A next page by person took three round trips on Dovecot: the search, the header fields that decide it, and the bodies. A page of 500 mailboxes in `newest` logged in to
every one. A scan for a word ran at 13 MB/s a core on plain mail, since lines of equal length give a text other readings, and each such message built a lattice.

[A separate entry](format-6-figures.md#dovecot) has the times, from three alternating runs of `ee9c3372` and `e194fe7c` on an idle host. The figures on this page
are counts, or CPU on a shared host.

## One round trip

| Option | Result |
| --- | --- |
| Fetch the header fields of `$` behind the search | 3 round trips become 2. Dovecot may complete a command after the responses to the next, so responses are routed by their items. |
| Guess the bodies by the server's own search, within a range of UIDs that the spacing suggests | 1. It needed a spacing, and a dense run after a gap could fetch thousands. |
| **The same with `RETURN (SAVE PARTIAL 1:n)`** | 1, with a bound on the guess, and often on a first page too. |
| In a time order, guess by whole days | 1 up to about 250 matches a day. At 600 a day it would fetch 1,260 bodies for 50. |
| Seconds in `SENTSINCE` | Dovecot 2.3 refuses them. `SORT` with `PARTIAL` works, but the rank of the cursor within its day is unknown. |
| **A hint of up to 160 bytes that lists the next UIDs** | 1 at 600 a day. |
| **A first page samples one UID in each stride with the listing** | 4 or 5 round trips become 2. |
| **Filter a period by its Date headers too** | The two days of margin no longer fill replies: 5 of the first 14 replies of a period had no match. |

The last page of a time order still takes three, since it finds too few keys and samples the remainder. A probe on every page would cost the server a second pass over the folder.
That pass was the limit: the search by date read the Date text of every message, to find the years after 2105 that Dovecot wraps. It took 62 ms for 20,000 messages, against 15
without that key, and made `newest` the slowest order on all servers together. A trace of the commands showed it, three times in each request for three folders.

A message of such a year can only belong to a period that reaches beyond 2037, so only such a period now has the key. That is the first page of `newest` and the last of `oldest`. The years
0001 to 1969 need no text: Dovecot 2.3 reads none of those that were tried as a date between 1970 and 2035. Restricting the key by the arrival would gain nothing, since `SINCE` took 70 ms too.

## All servers

The manual's first table of real servers is from `3417e919`, with `-pages 10 -count 3`, on a virtual machine whose host was contended. The groups `opensearch` and `all` failed there without a result, for an unknown
reason, and a second attempt exceeded its timeout. So the target of 400 ms for `newest` is not confirmed. The only runs of `all` with the narrower date key were at a load average of 40 to 140, and missed it:

| Median next page of each run, ms | Direct | Through gateways |
| --- | --- | --- |
| pushed | 363, 339, 323 | 357, 355, 338 |
| pushed, `newest` | 519, 571, 433 | 552, 580, 535 |
| rare word | 1,580, 1,230, 1,231 | 1,270, 1,080, 1,253 |

## Many mailboxes

The cursor's hint holds [bounds](bounds.md). Each searched mailbox looks ahead for its next match, and downloads its rows before its connection goes to another.

| Step, at 500 mailboxes 200 ms away | Next page |
| --- | --- |
| Before | 19 s |
| Bounds, the download on the same connection, and `LIST-STATUS` | 2.3 s |
| The listing sent with the login | 1.8 s |

A refused mailbox and one that withholds dates get no bound, so the digest in the cursor covers the same mailboxes on every page. Up to 32 mailboxes use no bounds, and keep the
guarantee about arrivals.

## Scans

| Step | MB of plain mail for each CPU second |
| --- | --- |
| Before | 10 |
| A screen before the row, groups of messages for each goroutine, and a tokenizer for usual addresses | 37 |
| The header fields are selected from the whole header, and not fetched again | 44 |
| Fewer allocations and passes over the text | 52 |
| Three connections | 49, and 157 MB/s on four cores instead of 97 |

The screen is a shift-and automaton that follows all readings of a text at once. It runs after the ordinary extraction, so it needs no knowledge of MIME, charsets or escapes.

The aim was 150. What remains of 78 µs for a message is spread out: 14 for the responses, 14 for finding readings, 13 for the extraction, 12 for the header and its
members, and 5 for the screen. A test of the raw bytes could skip most of that. It seemed to need every rule by which a reading can join letters, and
[was built later](raw-screen.md) without them.

A page of a rare word in `newest` read about 3,500 messages of each of 8 accounts, where it needed 625. Batches of a keyset had no spacing, so the merge asked each source for its own next
matches instead of up to a common horizon. It now reads about 1,000, counting the keys. A first page still reads up to 4,096.
