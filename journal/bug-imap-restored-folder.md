# A restored folder made its original repeat

An independent test of changing sources copied a Maildir during a walk. The two folders shared a UIDVALIDITY, so both got keys from their names,
and the original was read again under new ids without a mark. The first fix refused the walk, and missed a finished original beside two grown folders.

- **Fix:** the walk need not know which folder is the original. One bit of the cursor says that no UIDVALIDITY was shared at the start. Such a walk leaves
  both folders to the pass that reads grown folders, which continues each from the original's last read UID. It gets `source_changed` if that could hide a moved message.
- **Cost:** the cursor's spacing hint has 6 bits instead of 7. The pair takes 2 of the 3 folders that may grow.
- **Tests:** `TestCopiedFolderDoesNotEndAWalk`, `TestCopiedFolderRepeatsNoRow`, and internal/source/imap/progress_model_test.go.

Two bugs stay open:

- A cursor without that bit gets `source_changed`, and repeats the original if two other finished folders have grown. Four sums cannot
  identify more terms (`TestSecondCopyRepeatsNoRowBesideGrownFolders`).
- A stored id of the original gets `source_changed`. "Archive was copied to Restored" and the reverse give the same id and server, and need
  different values of `folder` (`TestIDOfCopiedFolderOpensItsMessage`).
