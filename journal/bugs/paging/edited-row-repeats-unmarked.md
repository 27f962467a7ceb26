# A delivered row whose key changes comes again without the mark

- **Found by:** a comparison of the manual's caveats and the list of known bugs with the known issues.
- **How it shows:** A row whose time is edited to follow the position comes twice without `may_repeat`. So does a delivered mail that moves to an unread folder in an interleave.
- **Cause:** The position is a key, and the row has a new one.
- **Open:** No fix was tried. The mark needs the identity of every delivered row, which a token cannot hold.
- **Test:** `TestConsumedRowWhoseTimeIsEditedToFollowThePositionIsMarked` and `TestDeliveredMessageThatMovesAheadIsMarked` are expected to fail.

## Why the moved mail cannot be told from a new one
Folder A has been read. In one history its message X was delivered and then moved to B. In another its message Y was delivered and deleted, and X arrived in B. The final server is
the same, so only the token could separate them, and it would have to do so for every delivered message. Marking all that may have been moved would mark every unread folder
after any deletion, because the cursor does not hold the last UID that each had at the start.
