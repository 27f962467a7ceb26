# An export wrote a moved mail twice without the mark

- **Found by:** a review of the known bugs.
- **How it showed:** A mail that was written, and then moved into an unread folder, was written again under its new id. The manifest counted no `may_repeat`.
- **Cause:** [No token can tell that mail from a copy](../paging/edited-row-repeats-unmarked.md), and the ledger compares only rows with one id.
- **Fix:** In an interleave, the export keeps the ids of the mailbox that each source is reading, by the hash of their header and content. If a row has such earlier ids,
  a search by id asks whether they still exist. The row is marked if one is gone or the search fails.
- **Cost:** A search for each batch that holds copies, and an index of one mailbox for each source. An export of 12,330 small mails, two thirds of them copies,
  took 4 to 6 s instead of 1 on a busy host, and read 31 MiB from Dovecot instead of 15.
- **What remains:** Pages and the clients' iterators do not mark the row. Nor does the export if the moved copy precedes 16 other written copies of that mail.
- **An option that lost:** Marking every row with the content of an earlier one needs no search, but marks the copies in an unchanged mailbox.
- **Test:** `TestExportMarksAWrittenMailThatMovesAheadAndNoCopy`.
