# A restored folder made its original repeat

An independent test of changing sources copied a Maildir during a walk. The two folders shared a UIDVALIDITY, so both got keys from their names,
and the original was read again under new ids without a mark.

The walk cannot continue: "Archive was copied to Restored" and "Restored was copied to Archive" give the same cursor and the same server, and need
different rows. It gets `source_changed` instead, if its folder or a finished one has changed its key, and so does an id of such a folder. The token
works again once the copy is removed. A finished folder is recognized in the cursor's sums, if at most one other has grown.
Test: `TestCopiedFolderRepeatsNoRow`.
