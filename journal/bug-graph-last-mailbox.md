# Removing one of two Graph mailboxes voids bookmarks

- **Found:** An independent test of reloads. The bookmark gets `source_reconfigured`.
- **Cause:** A value without a comma is no list of partitions, so the source has other row ids and no field `custodian`.
- **Open:** Reading a single mailbox as a partition would change the row ids of every released entry with one mailbox, and collide with its constant `custodian`.
  No row is lost, and a comma after the remaining mailbox makes the bookmarks work again.
- **Test:** `TestBookmarkSurvivesAListThatShrinksToOneMailbox` is expected to fail.
