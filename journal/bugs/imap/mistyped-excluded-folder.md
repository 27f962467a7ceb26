# A mistyped name in `exclude_folders` excludes nothing

- **Found by:** a reading of the code by the author of the earlier fix.
- **How it showed:** With `exclude_folders: [Privat]`, the folder Private was searched.
- **Cause:** A name need not match a folder.
- **Fix:** Open. Released files may name a folder that a mailbox does not have yet, such as Junk, and the server answers both cases alike.
- **Test:** `TestMistypedExcludedFolderIsRefused`, expected to fail.

## Why it cannot be refused
One operator mistypes Private as Privat. Another uses one list for German and English accounts, excludes Privat, and needs Private searched. For an account that has only Private, the
configuration and every reply of the server are equal. The first must be refused, and the second is a released configuration that must keep working. A test for similar names
would also refuse `Archive2023` beside `Archive2024`, and let a user block the source by creating a folder.
