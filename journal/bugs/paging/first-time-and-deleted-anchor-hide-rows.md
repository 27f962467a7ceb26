# The first time of a source and a deleted anchor hid its remaining rows

- **Found by:** an independent tester of the paging core, in a random short walk; reduced and repeated on a node by another. `7bad3e9` has it too.
- **How it showed:** In `newest`, a walk had consumed 2 of the 5 rows of a source without times. A row with a time arrived, which the source sorts after them, and
  the last consumed row was deleted. The next page ended the walk without the other three, and had no sign.
- **Cause:** A position in the tail moves back if an unread time follows a row without one. If the time started a reply, that row was the last of the window.
  It had the key of a leading row by then, which the check did not count as lacking a time.
- **Fix:** The check counts a leading row of the window as it counts one in the same reply.
- **Cost:** The rows of that source come again with `may_repeat`, as they already did if one reply held both rows.
- **Test:** `TestFirstTimeAndADeletedAnchorHideNoRow`.
