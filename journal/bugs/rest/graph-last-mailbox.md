# Removing one of two Graph mailboxes voids bookmarks

- **Found:** An independent test of reloads. The bookmark gets `source_reconfigured`.
- **Cause:** A value without a comma is no list of partitions, so the source has other row ids and no field `custodian`.
- **Open:** Reading a single mailbox as a partition would change the row ids of every released entry with one mailbox, and collide with its constant `custodian`.
  No row is lost, and a comma after the remaining mailbox makes the bookmarks work again.
- **Tried:** The single mailbox accepted the list's cursor format, and recognized its cursors by their length. Both layouts have a cursor of 24 bytes,
  so walks lost rows or looped, and a gateway still refused by its stream format. The change was withdrawn, since the refusal loses no row.
- **Also tried:** The engine held a second connector, which read the mailbox as a list, and used it for a token that the first refused. A node without `peers` then continued exactly in all three orders.
  A gateway still refused, since its entry describes one connector. By reading, so would peers, which serve one connector for each name. The continued rows also had other ids than those of a new search,
  so a catch-up could not pair them. It was withdrawn: it needs a second entry and a second route for every such source, where a comma has the same effect.
- **Fixed:** A stored link to a record of the remaining mailbox got `not_found`. Its id is read with or without the mailbox.
- **Test:** `TestRecordLinkSurvivesAListThatShrinksToOneMailbox`. `TestBookmarkSurvivesAListThatShrinksToOneMailbox` is expected to fail.
