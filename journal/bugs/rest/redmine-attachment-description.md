# The description of a Redmine attachment was not searched

- **Found:** An independent test of the connectors.
- **Cause:** The preset mapped only the file name.
- **Fix:** It has the text field `attachment_description`.
- **Test:** `TestRedmineAttachmentDescriptionIsSearched`.
