# The upgrade of an IMAP gateway makes an export incomplete

- **Found by:** an independent reading of the scope fixes.
- **How it showed:** The gateway's scope gained a hash of its mailboxes during an export, and the manifest said that it had changed.
- **Cause:** Scopes are compared as text, and `dfc307c` states only the number of mailboxes.
- **Fix:** The manifest says that the mailboxes cannot be compared, and a catch-up completes the export. An upgrade that keeps the list and one that replaces a mailbox give the same earlier text, so ignoring the hash could call an export complete that is not. Another order of `exclude_folders` [is ignored](../rest/reordered-list-changes-a-scope.md).
- **Test:** `TestExportAcrossTheUpgradeOfAnIMAPGatewayNeedsACatchUp`.
