# A proximity did not match between two escaped passages of a mail

- **Found by:** an independent test of text extraction.
- **How it showed:** `Zürich NEAR/5 Köln` missed a mail with both words escaped, and three lines or one Windows path between them. 7bad3e9 found it.
- **Cause:** Each passage had become [a text of its own](distant-escaped-lines.md), and a proximity lies in one text.
- **Fix:** A body with several passages also gets a decoded copy, which has the words between them, so distances are exact. Backslashes in lines
  without an escape become spaces there, so no further path or account is decoded.
- **Cost:** The body appears once more in the row's text, and takes memory. With 12 IMAP mails of colored logs of up to 1 MB, and a `memory_limit` of 48 or 64 MiB,
  9 of 20 exports were answered with 503, against 5 of 20 with 7bad3e9. [Beyond the limits of copies](context-of-further-readings.md) the match is still missed.
- **Test:** The mails in `TestMatchesAcrossDecodedLinesAtTheirDistance`; `TestCopiesTheBodyOfAMailInsteadOfItsPassages`.
