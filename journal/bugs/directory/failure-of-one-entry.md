# One entry's failure passed for a deletion or an outage

- **Found by:** a test with inputs from public bug reports.
- **How it showed:** A name that a share lists and does not find was omitted with no sign. One locked file made the source `unreachable` for as long as it was locked.
- **Cause:** `ENOENT` counted as a deletion, and every error but a missing permission as a failure of the file system.
- **Fix:** An entry is deleted only if its directory no longer lists it. Any other failure to describe, open, list or read it gives a withheld row, unless the error is about the process or the
  connection, or `path` fails too.
- **Cost:** The directory of a missing name is read once more.
- **Test:** `TestEntryThatCannotBeDescribedIsWithheld`, `TestFileThatFailsAfterItsListingIsOmittedOnlyIfDeleted`, `TestLockedFileIsWithheld`.
