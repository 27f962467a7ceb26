# An IMAP interleave missed a move out of a connection's open folder

- **Found by:** an independent test of the IMAP fixes, on Dovecot. 7bad3e9 has the fault too.
- **How it showed:** A mail arrived in a folder that an idle connection had open. A walk began on another connection, and the mail was moved into a finished folder
  while 3 others grew. The idle connection served the next page, which ended the walk as complete without that mail, in 6 of 6 runs. `source_changed` was due.
- **Cause:** Dovecot answers a STATUS that is pipelined behind NOOP with the earlier state of the open folder. A request is repeated if the server reports a change,
  but it reports none for a message that has arrived and left again. So the folder seemed to have lost no message.
- **Fix:** A request of the first pass that expects to leave a folder sends UNSELECT before its listing, unless the open folder is a finished one.
- **Cost:** No round trip. Dovecot opens the folder again for the last pages in it, which scans a Maildir.
- **Test:** `TestMoveOutOfAStaleOpenFolderIsDetected`.
