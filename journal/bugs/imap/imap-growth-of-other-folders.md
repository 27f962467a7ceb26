# An IMAP interleave read the wrong folders in its second pass

- **Found by:** an independent test of clients and connectors, on Dovecot.
- **How it showed:** An undelivered mail was moved into the first of 5 finished folders, 6 mails arrived in the third and 1 in the fifth. The walk lost
  the moved mail, repeated 8 others without `may_repeat`, and ended as complete. Of 200 walks with random growth in 2 to 5 folders, 9 lost the moved mail and 2 more repeated others.
  With the fix none does: those with over 3 grown folders get `source_changed`.
- **Cause:** The points of the Reed-Solomon code were the folders' keys, which are consecutive on Dovecot. Small growths then have equal syndromes:
  1, 0, 6, 0, 1 and 0, 4, 0, 4, 0 differ by the fourth finite difference, which is zero for every cubic.
- **Fix:** A walk that enters a mailbox uses the 257th powers of those points. The cursor has no free bit, so an offset of 2^23 in the first sum marks it.
- **Cost:** An earlier release finds no solution for such a cursor. It ends the mailbox without a second pass if no message has left an unread folder, and
  otherwise gives `source_changed`. So does this release if an earlier one has advanced that cursor to another folder.
- **Still open:** A stored cursor keeps its points until its mailbox ends, and so does a mailbox whose last UIDs total 2^22 or more. Its sums are equal for both growths,
  so nothing tells them apart. Refusing every ambiguous solution would refuse walks in which two folders have each gained 4 mails.
- **Test:** `TestGrowthOfFoldersWithConsecutiveKeysIsNotMistakenForAnother`, `TestCursorWithConsecutivePointsFindsGrownFolders`,
  `TestMailboxWithManyUIDsFindsGrownFolders`, and the expected failure `TestCursorWithConsecutivePointsLosesNoMovedMessage`.
