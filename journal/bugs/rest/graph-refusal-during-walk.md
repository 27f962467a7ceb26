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

## Walks by ranges
A range has no cursor, so a refusal during one page lost that page's messages. The stream format of such a walk is a digest of the refused mailboxes that are licensed or
selected, and a difference refuses the page (`TestMailboxThatIsRefusedDuringOneRangeLosesNoMessage`). A lasting change of that set, such as a new licensed user without a mailbox,
takes `restart_sources`.

## Still open
These cases need a node that has not read the mailbox in the last 5 minutes.

- A shared or synchronized mailbox that is refused whenever a walk asks for it, or during one range. A former employee's account, or a mailbox on-premises, has the same
  entry in the list of users and gets the same refusal. It must give no row, or a tenant gets hundreds in each search. `TestSharedMailboxThatIsRefusedWheneverItIsAskedHasARow`.
- The first range of a walk has no digest to compare. If a mailbox is refused then, the source is listed as unverified, and the walk is refused once that mailbox is served.
  Times with a fraction of a second, which Graph does not show, leave no space for the digest in a cursor.

## Why a shared mailbox cannot have a row of its own
Take two tenants with the same entry in the list of users: a mail address and no licence. In one it is a former employee without a mailbox. In the other it is a shared
mailbox that Graph refuses, with the same error code, from the first request for it until the walk ends. Every reply to the walk is equal, and the node has no memory of the
mailbox, so both walks have the same rows. A row for the second is therefore a row for every former employee in every search. `unsearchable:true` gives exactly those rows,
and the notice of each search says so.

A refusal that ends before the walk does could be found by asking again at the end. A time order does that with the digest in its cursor. In the order `source`, the cursor
has no unused bits, and released nodes read all of its partition hash. That was not tried.

## Attempt
With `served_if: [mail]`, every refused user with an address has a row, and the bug's test passes. It was discarded: guests and mailboxes on-premises then add a row to every
search, stored tokens gain those rows, and a new guest refuses each open walk by ranges (`TestCustodianSelectsMailboxes`, `TestMailboxThatIsRefusedDuringOneRangeLosesNoMessage`).
