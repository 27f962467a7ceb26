# A word of a mail's body matches `attachment_text`

- **Found by:** an independent test of [decoded copies](proximity-between-mail-passages.md).
- **How it showed:** `invoice NOT attachment_text:invoice` omitted a mail without attachments, on Dovecot and in a bucket. Its body had `invoice` between
  two distant lines with `&amp;`. 7bad3e9 returned that mail, and omitted one only if the word was in or beside such a line.
- **Cause:** Passages and the decoded copy are read as files, and the text of a file goes into `attachment_text`. The copy holds the whole body.
- **Fix:** Open. The decoded text needs another field in both kinds of row. Without the copy, a proximity with no field name loses its matches again.
- **Attempt:** Undoing the separate passages and the copies was measured and rejected. In 5,100 generated files with many escapes, it lost 3,402 phrases
  of two words and 110,864 proximities, and restored 1,925 proximities. 7bad3e9 also has words of the body in `attachment_text` for 772 of 900 such mails.
- **Cost:** None.
- **Test:** `TestAttachmentTextOmitsTheBodyOfAMail`, which is expected to fail.
