# Removing one of two Graph mailboxes voids bookmarks

- **Found:** An independent test of reloads. The bookmark gets `source_reconfigured`.
- **Cause:** A value without a comma is no list of partitions, so the source has other row ids and no field `custodian`.
- **Open:** Reading a single mailbox as a partition would change the row ids of every released entry with one mailbox, and collide with its constant `custodian`.
  No row is lost, and a comma after the remaining mailbox makes the bookmarks work again.
- **Tried:** The single mailbox accepted the list's cursor format, and recognized its cursors by their length. Both layouts have a cursor of 24 bytes,
  so walks lost rows or looped, and a gateway still refused by its stream format. The change was withdrawn, since the refusal loses no row.
- **Fixed:** A stored link to a record of the remaining mailbox got `not_found`. Its id is read with or without the mailbox.
- **Test:** `TestRecordLinkSurvivesAListThatShrinksToOneMailbox`. `TestBookmarkSurvivesAListThatShrinksToOneMailbox` is expected to fail.
