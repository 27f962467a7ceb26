# A refused folder or mailbox is a row

## Problem

One mailbox of a list that refused its login, or one folder without read access, failed every page that reached it. All later mailboxes were unreachable.
Passing over it needs care, because a refusal can begin and end within a walk, a refused folder has no UIDVALIDITY and so no key, and a cursor cannot grow.

## Options

| Option | Why it was or was not chosen |
| --- | --- |
| A notice on the page. | An export or a later reader of the rows would not see it. |
| One row for each refused folder. | A cursor between two such rows loses the second folder if that opens meanwhile. |
| A row at the start of the mailbox. | It misses a refusal that begins later. |
| One row at the end of the mailbox, which names all its refused folders. | Chosen for `interleave`. A folder that has opened again by then is unread in the cursor's sums, so the second pass reads it. |
| In a time order, a row at the position where the refusal is first seen. | Its rank would depend on the page, so the two orders would not be each other's reverse. |
| In a time order, a row with a fixed rank, and a digest of the refusals in the cursor. | Chosen. The digest shares the 32 bits that already cover withheld dates. A change gives `source_changed`. |
| Among copies, only the XOR of that digest with the digest of the delivered copies. | The end of a refusal passed for the move of a delivered copy, and rows were lost. Such a cursor now also has a reserved folder key. |
| In `interleave`, treat the refused folder of the cursor as deleted. | The second pass read it from its start, with unmarked repeats. |
| In `interleave`, `source_changed` while the folder of the cursor is refused. | The refusal would block all later folders. |
| In `interleave`, add the cursor's UID to the sums as that folder's last. | Chosen. If the folder stays refused, the sums hold one term of no listed folder, which the end of the mailbox recognizes. |

A wrong master password must not turn 10,000 mailboxes into rows, and lock the account. A refused login therefore counts as that of one mailbox only if a new
login to another succeeds in the same request. A warm connection is no evidence, since it outlives a change of the password.
