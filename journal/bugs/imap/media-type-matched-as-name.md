# The media type of an attachment matched ordinary words

- **Found by:** a review of the fix for attachments without a name.
- **How it showed:** `kickback -message` lost a mail with a forwarded message, and `application` found one with unnamed data, also in stored searches. An export of the first release took such a mail for another one.
- **Cause:** `attachments` is a text field, and listed such a part as `message/rfc822`.
- **Fix:** It lists an extension such as `.eml`, whose word a named attachment has too. The comparison with a row of the first release ignores it.
- **Test:** `TestAttachmentWithoutANameIsListedByAnExtension`, `TestFormat1RowMatchesARecordThatListsAnUnnamedAttachment`
