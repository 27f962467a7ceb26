# A delivered row whose key changes comes again without the mark

- **Found by:** a comparison of the manual's caveats and the list of known bugs with the known issues.
- **How it shows:** A row whose time is edited to follow the position comes twice without `may_repeat`. So does a delivered mail that moves to an unread folder in an interleave.
- **Cause:** The position is a key, and the row has a new one.
- **Open:** No fix was tried. The mark needs the identity of every delivered row, which a token cannot hold.
- **Test:** `TestConsumedRowWhoseTimeIsEditedToFollowThePositionIsMarked` and `TestDeliveredMessageThatMovesAheadIsMarked` are expected to fail.
