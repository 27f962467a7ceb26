# Creating an empty folder ended a walk

An independent test of mail created a folder during an interleave in which four finished folders got mail. The walk then failed with
`source_changed` for good. The cursor's sum of removals lost the new folder's hash, which it had never gained.

At the end of a mailbox, the sum may lack the hashes of any of the 8 newest folders that have lost no message. Trying 256 subsets would weaken a
check of 15 bits, so the cursor holds 8 more in the byte that only marked the spacing. It is no longer than before, and a released cursor tolerates
one new folder. A hash of 0 for a folder without removals was rejected: it hides an unread folder that is emptied into finished ones and deleted.
Test: `CreatedFolders` of `TestDovecot` and `TestCyrus`.
