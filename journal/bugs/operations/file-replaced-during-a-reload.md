# A file that was replaced while a source was opened was never loaded

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A mailbox that was added to `mailboxes_file` during a reload was not searched, even after SIGHUP.
- **Cause:** The node hashed a file after the connector had read it, so the old content had the new hash. A later source's hash of a shared file also replaced an earlier one.
- **Fix:** A file is hashed before it is read, and the first hash of a reload stays.
- **Cost:** None.
- **Test:** `TestFileThatIsReplacedWhileASourceOpensIsReloaded`.
