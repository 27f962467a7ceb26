# Gmail's folder size limit hid older mail

- **Found by:** a review of the known bugs.
- **How it showed:** With "Folder size limits", Gmail shows only a part of each folder, and a search was complete without the rest.
- **Cause:** IMAP does not reveal the setting.
- **Fix:** Google's reference of `ImapSettings.maxFolderSize` allows the limits 1,000, 2,000, 5,000 and 10,000. The setting applies to every folder, so the mailbox gets a withheld row if its largest folder has exactly
  such a size and has assigned more UIDs.
- **Cost:** A folder of that size by chance gets the row until its size changes.
- **Not confirmed:** No real account was available. The reference does not say that a cut folder shows exactly the limit, and one that shows another number is not noticed.
- **Test:** `TestGmailFolderAtItsSizeLimitGetsAWithheldRow`.
