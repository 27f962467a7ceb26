# Base64 in a mail body was not searched

- **Found by:** an independent test of a whole matter.
- **How it showed:** A word in a block of base64 was found in a text file, and not in the same body of a mail.
- **Cause:** A body was read as a file only if it had a data URL or a header of another message.
- **Fix:** A word of 60 or more characters of base64 does so too, and the raw screen leaves such a message undecided.
- **Cost:** A mail with an inline signature or key is extracted in full.
- **Test:** `TestBodyWithALineOfBase64IsReadAsAFile`
