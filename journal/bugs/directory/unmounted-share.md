# An unmounted share looked like an empty one

- **Found by:** a reading of the manual's known issues.
- **How it showed:** If `path` was a mount point without its share, a search ended as complete without a row, also in mid-walk.
- **Cause:** An empty listing passed for evidence that no file exists.
- **Fix:** A `path` without any entry gives a new search one withheld row, and refuses a cursor, a record and an original. The device or the type of the file system would not tell behind a bind mount.
- **Cost:** A directory that is really empty makes an export incomplete until it has an entry.
- **Test:** `TestUnmountedShareIsNotTakenForAnEmptyOne`.
