# A gateway misread its `token_file`

- **Found by:** an independent test of the operator's tools.
- **Symptom:** 401 for a token in UTF-16, after a second byte order mark, before a comment, or with CR line ends.
- **Cause:** The gateway split the file by its own rules.
- **Fix:** It shares the reader of the token key file.
- **Cost:** None.
- **Test:** `TestTokenFileAsEditorsSaveIt`.
