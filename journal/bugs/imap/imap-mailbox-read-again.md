# Moves into many folders voided an interleave, and a restored folder was hidden

- **Found by:** a review of the known bugs.
- **How it showed:** After moves into more than 3 finished folders, or after a refused folder had opened again beside such growth, the bookmark got `source_changed` for ever.
  A Maildir that was restored beside its finished original was passed over with no sign, although it can hold mail that the original has lost.
- **Cause:** The cursor [cannot hold the last read UID of every folder](imap-open-limits.md), and it had no state for reading a folder a second time.
- **Fix:** The walk reads only that mailbox again, with `may_repeat`. If folders have come to share a UIDVALIDITY, it first finishes as before, and then reads only those again.
  If the second reading of the whole mailbox fails too, a withheld row ends the mailbox, because a mailbox that never rests would otherwise be read for ever.
- **A refusal that stays:** If a folder that the walk has read is refused now and one other has grown, the page is still refused. It continues exactly once the folder opens, whereas a second reading would lack that folder.
- **Format:** The cursor of a second reading has one byte after its sums, with the high bit set, which was malformed before. Stored cursors keep their meaning.
  It has 15 bits of the removal hash and no list of upcoming UIDs. With `max_cursor_bytes` at its minimum there is no space for the byte, and the page is refused as before.
- **An option that lost:** Starting the mailbox again as soon as a shared UIDVALIDITY appears needs less code, but it marks every unread message of the mailbox.
- **Tests:** `TestMailboxIsReadAgainAfterMovesIntoManyFolders`, `TestMailboxThatChangesInBothReadingsGetsAWithheldRow`, `TestMailThatOnlyARestoredMaildirHoldsIsDelivered`.
