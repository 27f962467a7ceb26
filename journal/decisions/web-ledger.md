# The web page's ledger

## Problem

The page guessed at arrivals from row numbers. After a bookmark in newest first, Previous ended at negative numbers, and the notice
"Rows have arrived before row 1" called those rows the arrivals. With several sources they were rows that had been read, and the real
arrivals lay unmarked on later pages. A second mechanism read the search again on the last page, but only if one tab had shown every
page, since it kept its hashes by row offset in session storage. So after a bookmark, as many deletions as arrivals hid both.

## Design

The page keeps the same ledger as the Go client ([ledger.md](ledger.md)), with the same rules of identity. Both are tested on
`internal/ledger/testdata/passes.json`. The choices below were made by reasoning, and only the memory was measured.

**A review is a user and a query.** The server's form of the query is the key, because a bookmark reveals nothing else. Letter case,
spaces, `AND` and the identifiers of people are left out of it. In mode `none` the user is a constant.

| Other key | Why not |
| --- | --- |
| An id in the address | Tokens from the API and existing bookmarks have none, and running the query a week later would start from nothing. |
| The query, the sources and the order | "Go to date" changes the order, and a source that is added or retired changes the recovered selection. Each would lose the ledger silently. |

**The store is a log.** Each screen appends its new entries as one record of IndexedDB, and a tab merges the records that it has not
seen. Entries and their flags only grow, so merging is idempotent, and loading a file is the same operation. A snapshot for each
review would need a lock between tabs, and would write 24 MB for each page of a large review. The ledger has its own database,
because adding a store to the existing one needs an upgrade, which any open tab of the earlier release blocks.

**The salt derives from the user and the query.** A random one would be stronger, but two browsers, or two tabs that start at once,
could not merge their ledgers. The file holds other hashes of both, so it reveals neither the salt nor the query.

**A ledger of 0.7.0 keeps its salt.** Its hashes cannot be converted, so its entries join the table as they are, and each row is looked up under
every adopted salt. A file of such a review holds those salts. Keeping the old key for the whole review lost, because two browsers could then not merge their files.

**One table for all sources.** An entry has 24 bytes and 2 more for its source, under an index of at most 5.6 bytes a row. A table
for each source, as in Go, would leave a partly filled typed array for each of 1,000 sources. A unit test adds a million mails of
1,000 sources and asserts at most 32 MB of heap and array buffers.

**Repeats are dropped in the view.** A screen still has 50 rows of the walk, so row numbers, digests and bookmarks mean what they did.
Dropping while the screen fills would give full pages, but the same bookmark would show other rows to each reader. A screen of
nothing but repeats is passed over, at one request for 50 rows. A row that was first shown with `may_repeat` is never dropped on
the evidence of an earlier page load, since the marked page may be the only one that has it.

**A check holds at most about 2,000 new rows.** A review of two pages of a million-row search has nearly a million unseen rows, and
their content may not be stored. So the check waits for the reader. A new mail is held back only if an unseen entry has its header
and content; holding every new mail, as the Go client does, would show nothing until the end.

**A check resumes before its first unshown row.** Each response logs the entries that it has seen, and the position before the
earliest response whose new rows are not shown yet. Reading a few responses twice is harmless.

## What stays wrong

- Gone rows are only counted, by source.
- A moved mail whose new id a page has shown before the check is marked as new there, and its old id counts as gone. That state
  equals a copy whose original was deleted.
- Rows that are on screen for less time than it takes to open the ledger, before a reload or a new search, are not recorded. A check lists them again.
- The browser may evict IndexedDB. The saved file is the remedy.
- A ledger of 0.7.0 is found only under the query as it was typed then, and in mode `none` under an address that this browser has tagged from or has had since the upgrade.
  Its mails still depend on the custodian. A row that is under two salts counts twice in the menu, and as gone.
