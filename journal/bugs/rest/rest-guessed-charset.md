# A charset that Gitea guessed hid the text of an attachment

- **Found:** An independent test of the connectors. Files in five legacy charsets were neither found nor listed.
- **Cause:** The `Content-Type` of the download counted as a declaration.
- **Fix:** With a legacy charset there, the file is also read without it. It is listed if that reading is doubtful.
  A dagger or a similar sign beside another byte above 127 makes it doubtful, as in a short name in Shift JIS.
- **Cost:** A second extraction. A file whose non-Western charset is declared correctly is searched and also listed.
- **Test:** `TestGuessedCharsetOfADownloadHidesNoText`.
