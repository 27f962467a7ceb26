# `attachments:*` missed an attachment without a name

- **Found by:** an independent test of queries and matching.
- **How it showed:** A mail that was forwarded as an attachment was in the result of `-attachments:*`.
- **Cause:** Only file names were listed.
- **Fix:** Such a part is listed by the extension of its media type.
- **Cost:** A ledger of an earlier release takes such a mail for changed once.
- **Test:** `TestAttachmentWithoutANameIsListedByAnExtension`
