# Distant lines of a mail formed a phrase

- **Found by:** an independent test of the fixes to text extraction.
- **How it showed:** With `AT&amp;T` and `R&amp;D` six lines apart, `"wire transfer"` matched across three omitted lines. dfc307c does not match, and does not decode such lines.
- **Cause:** The lines with escapes and their neighbors were searched again as one text.
- **Fix:** Each run of lines is a text of its own, such as `text/plain/passage-2`. These do not count as files, or a large mailbox file would lose messages at that limit.
- **Cost:** One extraction for each run. The runs from the 100th on still share a text. Within one run, a phrase can still span two readings, as in any file.
- **Test:** `distant_lines.eml`, `lines_around_path.eml` and `distant_escapes.eml` in `TestFurtherReadingsLoseNoRowUnderNot`; `TestEscapedPassagesDoNotCountAsFiles`.
