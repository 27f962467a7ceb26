# A passing refusal by Graph dropped the rest of a mailbox

- **Found:** An independent test of the presets. One 404 for a licensed mailbox gave an export of 210 of 400 messages with `complete: true`.
- **Cause:** The row that stands for an unserved mailbox has no time, so it lay behind the position in ascending orders, and waited for the
  end in `newest`.
- **Fix:** A process that has read the mailbox in the last 5 minutes refuses the reply. For other nodes, a cursor in a time order holds a
  24-bit digest of the unserved mailboxes, and a difference gives the row at once. In the order `source`, a cursor inside the mailbox is
  that evidence. Shared and synchronized mailboxes get the same treatment. The cursor keeps its 32 bytes, since printed gateway entries
  reserve that size; earlier releases refuse it by its length.
- **Cost:** A mailbox that loses its licence refuses pages for 5 minutes on the nodes that had read it. Deleting an unserved user adds one
  row to open walks.
- **Test:** `TestMailboxThatIsRefusedDuringOnePageHasARow`, `TestSeveralMailboxesThatAreRefusedDuringOnePageHaveARow`,
  `TestRefusalOfAMailboxThatWasJustServedFailsTheReply`.

## Still open
Both cases need a node that has not read the mailbox in the last 5 minutes.

- A shared or synchronized mailbox that is refused whenever a walk asks for it. A guest, or a mailbox on-premises, answers every request of that walk
  alike and must give no row, or a hybrid tenant gets thousands in each search. `TestSharedMailboxThatIsRefusedWheneverItIsAskedHasARow`.
- A walk by ranges sends no cursor. A mailbox that is always refused, which must give one row, and one that is refused for this page only then look alike to the
  connector. Refusing both would block a source with one permanently refused mailbox, so the page lists the source as unverified. A fix needs the digest in the
  position of a seekable source. `TestMailboxThatIsRefusedDuringOneRangeHasARow`. Times with a fraction of a second, which Graph does not show, leave no space for the digest either.
