# A hidden All Mail lost the archived mail

- **Found by:** an independent test with mocks that follow the vendors' documents.
- **How it showed:** If the owner turned off "Show in IMAP" for All Mail, searches were complete without the archived mail. Only `fedsearch check` reported it.
- **Cause:** A search took the listed folders for all there are.
- **Fix:** Each of All Mail, Trash and Spam that the source covers and the listing lacks counts as a refused folder. A stored time order names them in an [interruption row](imap-refusal-ends-during-a-time-order.md).
- **Test:** `TestFolderThatGmailHidesBecomesARow`.
