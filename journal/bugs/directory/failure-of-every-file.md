# A share that failed for every file was passed as withheld rows

- **Found by:** an independent test of the fix for [one entry's failure](failure-of-one-entry.md).
- **How it showed:** With `EIO` for every file below a root that could be listed, an export ended as incomplete. Release 0.7.0 refused the page.
- **Cause:** A listing of the root was the only evidence that the share worked.
- **Fix:** After `EIO` or `ESTALE`, the connector reads one byte of another file. If several entries fail and it finds no readable file among 64 entries of each of 64 directories at each depth, the page is refused.
- **Cost:** A damaged file takes a few more system calls.
- **Test:** `TestFailureOfEveryFileRefusesThePage`, `TestDirectoryOfDamagedFilesDoesNotRefuseThePage`
