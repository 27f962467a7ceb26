# A folder with a new UIDVALIDITY repeated unmarked

- **Found by:** an independent test of the connectors on real servers.
- **How it showed:** Dovecot lost the `dovecot*` files of a folder that an interleave had read or was reading. That mail came again under new ids, without `may_repeat`.
- **Cause:** The folder's key follows from its UIDVALIDITY, so it passed for a new folder. The test for a replaced folder ran only if folders shared a UIDVALIDITY at the start.
- **Fix:** The remainder of the mailbox has the mark if the folder of the position has gone, or if the next folder may be new while the sums have a term that no folder explains.
  The cursor holds that in the byte of a [second reading](imap-mailbox-read-again.md).
- **Cost:** Deleting the folder of the position marks the remainder of its mailbox too. So can a new folder or a deletion in an unread one, if more than 3 finished folders have grown.
  A cursor without a trailer, as of token format 3, gets no mark.
- **Test:** `TestFolderWithANewUIDValidityRepeatsNoMailUnmarked`.
