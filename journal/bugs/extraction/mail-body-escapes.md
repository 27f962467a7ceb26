# Escapes in the body of a mail hid words

- **Found by:** an independent test of connectors, extraction and queries.
- **How it showed:** `kickback` missed `line\nkickback` in an alert, although it found it in a text attachment.
- **Cause:** A body was read for escapes only if it had a URL or encoded mail.
- **Fix:** Its [lines](mail-path-read-as-escapes.md) with a backslash escape, a character reference or a terminal color are also read as a file.
- **Cost:** The decoded lines of such a mail are in `attachment_text`.
- **Test:** `escapes.eml`, `reference.eml` and `colors.eml` in `TestIrregularTextIsFoundOrListed`.
