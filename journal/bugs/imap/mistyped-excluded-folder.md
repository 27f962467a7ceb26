# A mistyped name in `exclude_folders` excluded nothing

- **Found by:** a reading of the code by the author of an earlier fix.
- **How it showed:** With `exclude_folders: [Privat]`, the folder Private was searched.
- **Cause:** A name need not match a folder, since one list can serve mailboxes with different folders. For the same reason the source cannot be refused.
- **Fix:** A folder that such a name nearly matches is neither searched nor dropped: it counts as a refused folder, which the mailbox's withheld row names. Names that differ in a digit, such as
  `Archive2023` and `Archive2024`, and short ones such as Junk and June, are not near.
- **Cost:** A stored time order over a mailbox with such a folder fails with `source_changed` until the name is corrected or the source is restarted.
- **Test:** `TestFolderThatAnExclusionNearlyNamesIsWithheld`.
