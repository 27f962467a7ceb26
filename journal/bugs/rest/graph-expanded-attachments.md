# Graph attachments after a next link were ignored

- **Found:** An independent test of the presets. OData allows that link; it is not confirmed for mail.
- **Cause:** The embedded copy of the list lacked the link.
- **Fix:** A message with that link requests its list of attachments.
- **Cost:** One request for such a message.
- **Test:** `TestGraphAttachmentsBeyondTheExpandedOnesAreSearched`.
