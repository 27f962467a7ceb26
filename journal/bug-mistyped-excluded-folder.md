# A mistyped name in `exclude_folders` excludes nothing

- **Found by:** a reading of the code by the author of the earlier fix.
- **How it showed:** With `exclude_folders: [Privat]`, the folder Private was searched.
- **Cause:** A name need not match a folder.
- **Fix:** Open. Released files may name a folder that a mailbox does not have yet, such as Junk, and the server answers both cases alike.
- **Test:** `TestMistypedExcludedFolderIsRefused`, expected to fail.
