# A match that reaches beyond the context of a further reading is missed

- **Found by:** an independent test of text extraction.
- **How it showed:** `"wire transfer"` missed `wire<br>transfer<sup>1</sup>`. `Zürich NEAR/5 Köln` misses a mail of over 1 MiB with both words escaped,
  four lines apart, which 7bad3e9 found because it joined distant lines. So it does in a mailbox file after 2 MiB of decoded copies.
- **Cause:** A further reading repeats a bounded context. In HTML that is one block, and in a mail the adjacent lines. In a PDF, a hyphen that is read
  unlike its neighbors comes with the text up to the next one on each side.
- **Fix:** None, apart from [decoded copies](proximity-between-mail-passages.md), which are bounded so that large files keep within their limits. Joining the distant lines of a mail gave false phrases. No change to HTML
  or PDF was tried. A full fix needs a matcher that reads alternatives at their position, instead of copies after the text.
- **Cost:** None.
- **Test:** `TestMatchesBeyondTheContextOfAFurtherReading`, which is expected to fail.
