# The name of an empty directory was not searched

- **Found by:** an independent test of mail.
- **Symptom:** A ZIP file was not found by that name.
- **Cause:** Entries without content were dropped.
- **Fix:** The names of directories, and of links in a tar file, are text of the archive.
- **Cost:** None.
- **Test:** `TestSearchesTheNamesOfDirectoriesAndLinks`.
