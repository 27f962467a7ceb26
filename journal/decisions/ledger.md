# A ledger in the clients

## Problem

A token holds a position, so it cannot know that a row was backdated, edited or moved behind that position, or that a row comes a second time.
About 25 known issues had this one cause. Each attempt to infer such a change from replies had added code to the reader and left a case open:
the replies after a move equal those after an insertion and a deletion. A digest of the delivered rows in the token was rejected before this work.
It names no row, and retention makes a mismatch normal.

## Design

The client remembers its rows (`internal/ledger`). It drops what it has, and a pass reads the search again for what it lacks. A wrong match loses
evidence and a missed match only repeats a row, so every rule errs towards "another row".

**An entry has 24 bytes:** 88 bits of a salted SHA-256 of the id, flags, the UIDVALIDITY, and two hashes of 32 bits for the header and the content.
Entries are appended in chunks, one table for each source, under an index of 4-byte slots. A million mails took 31.1 MB of live heap in one source and
30.2 MB in 1,000 (`TestMillionRowsTakeAtMost32Megabytes`).

| Option, by calculation only | Why not |
| --- | --- |
| A Go map from a 128-bit hash | With the data for moves, its slots alone exceed the budget of 32 bytes. |
| 64 bits for each row | It cannot pair moves or compare a UIDVALIDITY that one side lacks. Without a salt, whoever names files could search for a collision. |
| Message-ID as the identity of mail | Senders share and reuse it, and a copy is evidence of its own. |

**An export has no ledger file.** Each run builds the ledger from the output that it has just verified. So the two cannot disagree after a crash, and the
exports of every release can be caught up. The item list would be faster to read, but it has no Message-ID, and the first release wrote none.

**A pass writes to a spool.** Whether a new id is a move or a copy is known only at the end, and a copy can precede its original. The spool also keeps the
output and its manifest valid while a source is down. The checkpoint holds one bit for each stored row. The Go client holds such mails in memory instead. A second walk
for the unpaired ones would need no memory, but would download a mailbox again.

**A move needs equal content too.** Mailbox, Message-ID and time would pair an altered draft with its predecessor. With the content, mail without a Message-ID can be paired as well.
Identity under one id uses only the header, since releases extract text differently, and an upgrade must not append a whole mailbox again.

**A reconfigured source may reuse ids.** Its rows match only if their fields do. An edit then counts as one added and one missing row, which is the safe error.

**Within one walk, an id proves nothing.** A row that repeats an id with other fields is kept and marked, since an edit cannot be told from a source whose ids are not
unique or were redefined. A pass holds such a row to its end: if the known row has come too, it is another row, and otherwise an edit. Deciding at once would lose a new row
that precedes the known one, and appending every edit would append a whole source after a release that extracts text better.

**An unmarked repeat is a warning.** An edited time and a cursor that leads back look alike at their first repeat, so a refusal would stop healthy sources. The engine still refuses the loop later.

**The second access path.** A pass is an interleave. That reads a seekable source by the same ranges as a time order, so it missed the same rows as the export. A second walk therefore
reads those sources in the order `oldest` with `read_mode: sequential`, and after an interleave also the sortable ones whose order is declared or unverified. Doing that for every source would double the downloads from IMAP and S3, whose own order is exact. Replacing the interleave by the time order would let a false
declaration hide rows from every pass.

## Measurements

A million rows of 500 bytes from ten simulated sources at 80 to 300 ms, in the order `oldest`, three alternating runs on a machine with a load of up to 100. The times are therefore rough.

| | Wall time | CPU of the command | Peak memory |
| --- | --- | --- | --- |
| Export, d9fd47e2 | 21.2 to 21.6 s | 11.1 to 14.4 s | 42 MB |
| Export with the ledger | 20.6 to 21.6 s | 11.2 to 15.1 s | 94 MB |
| Catch-up | 24.4 to 26.1 s | 14.5 to 15.6 s | 100 MB |

One catch-up of an `interleave` of the same rows, with its second walk, took 44 s.

## What failed

- The first second walk ended the pass with `token_budget_exceeded`, since a time order needs every cursor in the token. Ending only that walk hid rows, so such a refusal now halves its sources.
- A cycle before the position was expected to show as an unmarked repeat. The engine marks those rows, so the client drops them, and the engine's `cursor_loop` names the source.

## What stays wrong

- A bare HTTP client, and `fedsearch search`, have no ledger.
- A delivered mail that is moved ahead of the position comes again under its new id. Until the walk ends, that equals a copy. A later pass counts the old id as missing, which equals a deleted copy.
- The pages of the web page, unlike its export, take two rows with one id for one. They say that they have left a row out.
- A pass takes the records of another server with the same ids and scope for edits.
