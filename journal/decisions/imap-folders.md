# IMAP: whole accounts, large folders, and servers that answer differently

All figures are from a host of 32 cores with a load average of 15 to 70 from other work, Dovecot 2.3.19 on Maildir and
Cyrus 3.6.1. "The large folder" is the SpamAssassin public corpus eight times: 48,368 messages, without sizes in their file names.

## The client

One `message/global` part made go-imap fail on BODYSTRUCTURE and drop the connection, so one message blocked its folder.
go-imap also hides the response code of a successful command, where MESSAGELIMIT arrives, shortens `HEADER To` to `TO`, and
does not send SAVE. Avoiding BODYSTRUCTURE would have meant downloading attachments. Package `wire` parses only the lexical
grammar, and the connector reads a structure by its shape. go-imap remains the independent client of the tests.

Pipelining had three faults, each found on a real server:

| fault | fix |
| --- | --- |
| Dovecot sends the responses of pipelined FETCH and SEARCH commands before it completes the first | FETCH items go by folder and UID, SEARCH results by tag or in turn |
| Dovecot completed a second `SEARCH RETURN (SAVE)` before the `FETCH $` of the first | one saved result for each folder, and only for an optional item |
| Cyrus writes each response under Nagle's algorithm: 44 ms for three commands on loopback, against 1 ms for one | `TCP_QUICKACK` before each read |

## The folder stays open

Release 0.8.0 reversed this decision, because [it harmed the server](../bugs/imap/open-folder-resets-rotated-index.md).

On the large folder EXAMINE took 0.3 to 0.5 s, and the first FETCH of a body after it 0.7 to 1.2 s; the next took 4 ms. A request now
sends STATUS and NOOP in its place. Dovecot runs a pipelined SEARCH before the NOOP has made new mail visible, so a request that
is told of a change runs once more.

That was not enough. In walks with a random change after every page, 4 of 200 lost a message: after a rename, Dovecot answers STATUS
for the old name of an open Maildir, and FETCH finds no file, as after a deletion. A request now also sends LIST, and believes a
deletion only after a new EXAMINE. When another folder takes the old name at once, the open connection can also damage that folder's
index, which Dovecot repairs after refusing one command; about 1 walk in 100 saw that, as an error.

| loopback, three alternating runs | 474762e | now |
| --- | --- | --- |
| a page of `*`, median | 1,370, 1,173, 1,151 ms | 10, 11, 9 ms |
| export of one word, no index files on the server | not run to its end | 18.6, 14.6, 13.6 s |
| the same again | | 7.2, 7.6, 9.0 s |

A wrong guess: the server could separate large messages with `SEARCH SMALLER`, so that small ones come whole and no attachment
is sent. On a Maildir whose sizes are not yet known, each such page took 0.8 to 2.3 s, apparently to record them: 73 s for 6,000
messages against 2.6 s without. A search that reads no text now fetches part 1, and part 2 where the header says `alternative`.

| 6,000 messages in pages of 100 | first time | again |
| --- | --- | --- |
| `BODY[]<0.64K>` | 0.8 s | 0.4 s |
| header fields and `BODY[TEXT]<0.64K>` | 1.4 s | 0.5 s |
| header fields, BODYSTRUCTURE and `BODY[1]<0.64K>` | 2.6 s | 0.4 s |

The first sends 2.5 times the bytes (3.4 MB against 1.4 MB for 1,000 messages), and without the structure a large message takes a third round trip.

`BenchmarkPage`, 50 rows of 48,000 generated messages over a link of 100 ms:

| | one folder | `/*` |
| --- | --- | --- |
| `*` | 122 ms, 1 round trip | 109 ms, 1 |
| one sender in 20 | 271 ms, 2 | 248 ms, 2 |
| `*`, oldest | 526 ms, 3 | 660 ms, 4 |
| one sender, oldest, filtered after the period is chosen | 1,021 ms, 6 | 1,231 ms, 7 |
| the same, filtered in the first round trip | 669 ms, 3 | 863 ms, 4 |

`BenchmarkScan`, loopback, one run: without attachments, 1,000 messages take 0.2 s and 48,000 take 5 to 8 s. With 200 KiB each, 20 and 1,000
messages take 0.03 and 0.4 s for `*`, and 0.1 and 4.5 s for a word. 500 mailboxes of 20 messages take 9.7 s; a search of them that
downloads nothing took 6.8 s, or 74 logins a second. Rows that held a whole attachment of 1 MB filled a page with five: 200 of them took
40 pages and 17.9 s, and with passages 5 pages and 5.3 s.

## Moves between folders, in a cursor of 24 bytes

A walk by folder loses a message that moves from an unread folder to a finished one.

| option | verdict |
| --- | --- |
| always walk in a time order | Exact, but every page opens every folder, and over 500 mailboxes it cannot finish. On the large folder beside a small one a page takes 0.8 to 1.6 s, against 7 ms. |
| fail if a finished folder has grown and an unread one has shrunk | New mail in INBOX and a purge of Trash would end most walks that rest for hours. |
| read again what has a SAVEDATE after the start | Needs a clock in the token, which then differs between nodes, and an extension. |
| the last UID of each folder | Not of constant size. |
| four Reed-Solomon syndromes of those UIDs | Chosen. 12 bytes recover any three folders that have grown. Beyond that, 15 bits say whether a message left an unread folder, and only then does the walk fail. |

The syndromes need a key for each folder that a rename keeps. Dovecot's UIDVALIDITY is one. Cyrus gives folders created in one second the same,
and its STATUS and LIST-STATUS return random bytes for MAILBOXID, mostly; EXAMINE returns it correctly.

## Time orders without SORT

SORT cannot resume, a merge of folders needs the dates anyway, and a message that the server dated differently failed the walk. The connector
now asks for the UIDs of a period and sorts their dates itself. That costs one more round trip than before, and four scans of the
folder's dates, 25 to 70 ms each in the large folder: a page there takes 0.4 s against 1.05 s. A first version took the undated messages for a sign of a
dense period, and crossed a gap of 22 years a day at a time.

## What a server's SEARCH can be trusted with

- **An index.** With Xapian, `FROM jo` and `FROM ab` missed `jo@ab.example`, and `NOT FROM zzzz` found
  nothing. So whole words are no safer than prefixes, and no capability shows the index. Each search now includes a key that only a
  substring search satisfies, and the server excludes only the messages that satisfy it.
- **Dates.** Cyrus dates a message by its arrival if it cannot read the header, as with `Friday, 1 Mar 2002` and `1 March 2002`. No search key
  tells those apart, so other servers than Dovecot send the headers instead. Dovecot wraps the years 1900 to 1969 to 2036 and later, which the
  key for undated messages now covers. It may also wrap a year after 2105 to one before 2036; such a message can be missed by a range of dates.

## MIME

Transfer encodings come from go-message, charsets from x/text and S/MIME from smallstep/pkcs7. The tree is split here, because go-message stops at a
malformed part, and the same tree must also be built from BODYSTRUCTURE with some parts absent.

On the corpus of 6,046 messages, against Python's `email` package:

| | compared | missing from our rows |
| --- | --- | --- |
| plain-text parts that Python decodes | 4,969 | one part lacks the word `3d`, from a malformed quoted-printable rule |
| well-formed addresses in six headers | 24,801 | `jmrendle@loyno.`, twice, from a broken list |

Against 474762e, 14 subjects and about 10 bodies are now read in their real charset, and 8 messages have their Date and not their arrival. 43 messages no longer
repeat a malformed address header in `text`, because the address fields now hold it. Bookmarks of 474762e for six queries, in all three orders, gave the same rows in the same order.
