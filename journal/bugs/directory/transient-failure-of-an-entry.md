# A transient failure withheld or lost a file

- **Found by:** an independent test of the fix for [one entry's failure](failure-of-one-entry.md).
- **How it showed:** A file whose lease was released on request was withheld. If `lstat` of `a.txt` failed once and a reply ended at `a.txt.bak`, the file was missing with no sign.
- **Cause:** The first failure decided, where the engine used to retry. An entry of unknown type sorted only as a directory, after the names that extend its own.
- **Fix:** A read that fails with `EAGAIN`, `EBUSY`, `ESTALE` or `EIO` is tried three more times. An entry of unknown type is withheld as a file too if another name lies between its two keys.
- **Cost:** A file that stays locked delays its reply by 0.25 s. Up to 16 wait at once.
- **Test:** `TestFileWhoseFailurePassesIsRead`, `TestFileThatFailsInOneListingIsNotPassed`.
