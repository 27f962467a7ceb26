# A search made Dovecot empty a rotated folder

- **Found by:** an independent test of the connectors on real servers.
- **How it showed:** On mdbox and sdbox, a folder that a search had read was renamed and created again. The next search or idle ping removed the new folder's mail for every client,
  until `doveadm force-resync`. On Maildir, a folder that took the name of an emptied one was hidden from every search, with no sign.
- **Cause:** A pooled connection kept its folder open. Dovecot reads an open folder's index by its path, finds another index there, and resets it. In a direct test NOOP, CLOSE, FETCH
  and SEARCH all did so, while LIST, CAPABILITY, UNSELECT and EXAMINE did not. STATUS describes the old folder, so no command on that connection can tell whether the next is safe.
- **Fix:** Every pipeline opens its folders with EXAMINE and ends with UNSELECT, or with an EXAMINE that fails if the server lacks that extension. The ping is CAPABILITY. All rules for a folder
  that was left open are gone, and so is the pool's choice of a connection by its folder.
- **What remains:** The defect is the server's, and IMAP has no lock on a folder. A rotation that happens while Dovecot executes the commands of one pipeline can still meet it, as with any client that reads
  (`TestRotationWithinAPipelineLeavesTheServerUnchanged`, expected to fail).
- **Why no client can close it:** In the source of 2.3.19.1, `mail_transaction_log_refresh` opens the log by its path, and `mail_transaction_log_file_read_hdr` overwrites the header of one with another
  `indexid`. Every synchronization refreshes, also a fast one (`index_mailbox_sync_init`), and so does every lock of the log. SEARCH and FETCH end with one (`cmd_sync`). EXAMINE and STATUS
  each open the folder and then synchronize it (`select_open`, `index_storage_get_status`), so even one command at a time leaves the window open. Only creating, deleting and renaming take
  the lock of the folder list. The write is omitted if the index is read-only, which EXAMINE does not make it: only `EACCES` on the server does. IMAP does not reveal the storage format, so refusing would
  refuse every Dovecot 2.3. Dovecot's commit ead0353040, released in 2.4.0, reports the folder as deleted instead. That release was read, and not run.
- **Cost:** No round trip, but a Maildir is scanned again in each. `BenchmarkPage` on a folder of 48,000 messages at 100 ms, one run of 5 pages on a busy host: `*` takes 213 ms instead of 112, one sender 273
  instead of 139, and in `oldest` 327 instead of 171, and 343 instead of 207.
- **Tests:** `TestReadingARotatedFolderLeavesTheServerUnchanged`, `TestFolderThatReplacesAnEmptyOneIsSearched`.
