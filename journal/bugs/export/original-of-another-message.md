# An export saved other messages as originals after a folder was restored

Found by an independent test of the operator's tools. A restored folder had new UIDs, 19 of 19 originals were wrong, and the export was complete.

Cause: the id in a source of one folder is the bare UID, and nothing compared a download with its row.

Fix: the command compares the Message-ID header with the row. If that does not settle it, it fetches the present row and compares
`message_id`, or `time` and `subject`. A mismatch is a missing original. Cost: that request. A stored link to such a record still
opens the other message.

Test: `TestAnotherMessageUnderTheIDOfARowIsNotItsOriginal`.
