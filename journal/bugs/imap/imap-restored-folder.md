# A restored folder made its original repeat

An independent test of changing sources copied a Maildir during a walk. The two folders shared a UIDVALIDITY, so both got keys from their names,
and the original was read again under new ids without a mark. The first fix refused the walk, and missed a finished original beside two grown folders.

- **Fix:** the walk need not know which folder is the original. One bit of the cursor says that no UIDVALIDITY was shared at the start. Such a walk leaves
  both folders to the pass that reads grown folders, which continues each from the original's last read UID. It gets `source_changed` if that could hide a moved message.
- **Cost:** the cursor's spacing hint has 6 bits instead of 7. The pair takes 2 of the 3 folders that may grow.
- **Tests:** `TestCopiedFolderDoesNotEndAWalk`, `TestCopiedFolderRepeatsNoRow`, and internal/source/imap/progress_model_test.go.

## A stored link got `source_changed`

The same test found it. The id names a UIDVALIDITY that two folders have. The source downloads that UID from each folder that has assigned it, and
answers if all hold the same bytes, since the original then does too. `folder` names them all. That costs one more download for each copy. Otherwise it
still refuses: "Archive was copied to Restored" and the reverse give the same id and server, and need different messages (`TestIDOfCopiedFolderOpensItsMessage`).

## A second copy repeated its original

A cursor without the bit repeated the original if two other finished folders had grown, since four sums cannot identify more terms. Such a walk enters a
folder only if the sums or the removal hash prove that it is unread, and otherwise gets `source_changed` (`TestSecondCopyRepeatsNoRowBesideGrownFolders`).
The cost is that refusal for a new, non-empty folder, if folders share a UIDVALIDITY and more than 3 finished ones have grown.
