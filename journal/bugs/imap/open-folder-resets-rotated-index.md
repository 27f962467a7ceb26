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

## The cost to a word scan

The fix made a scan of a large Maildir four times slower. For every reply it opens the folder four times: once to search, and once on each of three connections to download.
The search takes 3 ms, and each download 160 to 280 ms, where the whole batch took about 65 ms. The [first FETCH of a body](../../decisions/imap-folders.md#the-folder-stays-open) after EXAMINE
scans the directory, so the cost of a batch should grow with the folder. Larger folders, mdbox and sdbox were not measured.

These figures are from `BenchmarkMailScan/plain` with 76,000 messages and 4 gateway cores, on 8 reserved cores of a busy host. Each figure is one run.

| Build | MB/s | Next page, s |
| --- | --- | --- |
| The previous release | 186 | 0.48 |
| The parent of "Close the IMAP folder at the end of every pipeline" | 197 | 0.44 |
| That commit | 44 | 2.20 |
| With the later changes to scans and gateways | 42, 47 | 2.25, 1.96 |
| The same with a `MaxLimit` of 16,384 | 84 | 0.95 |
| The same with a `MaxLimit` of 32,768 | 89 | 0.94 |
| With a `MaxLimit` of 4,096, and `maildir_very_dirty_syncs = yes` on the server | 95, 95 | 0.95, 0.96 |
| With a `MaxScanLimit` of 16,384, alternating with 39 and 42 without it | 70, 74, 75 | 1.04, 0.98, 0.99 |

- **Keeping the folder open between the batches of a scan** was not built. A rotation between two batches would reset the index again.
- **A larger `MaxLimit`** was not adopted. Stored gateway entries hold it as `max_limit`, the merge plans with it for every server, and a reply of large messages would take up to eight times as long.
- **`MaxScanLimit`** was built instead. Only the keyset iterator reads it, for rows that an interleave has already demanded, so no entry, token or plan changes. The connector uses it on Dovecot without a
  [download budget](../../decisions/imap-download-budget.md), if the structures of 64 messages promise at most 96 MiB. Every pipeline still closes its folders. It costs a round trip and 8 MiB for each such reply
  (`TestScanOfSmallMessagesHasLongerRepliesWithTheSameRows`). Time orders, and scans with a term on a date or a header, keep replies of 4,096. [Later bounds](long-scan-replies.md) gave up a part of the gain.
- **The server's setting** is not recommended in the manual, because Dovecot then assumes that no other program changes the Maildir.
