# Distant lines of a mail form a phrase (open)

- **Found by:** an independent test of the fixes to text extraction.
- **How it showed:** With `AT&amp;T` and `R&amp;D` six lines apart, `"wire transfer"` matched across three omitted lines. dfc307c does not match, and does not decode such lines.
- **Cause:** The lines with escapes and their neighbors are searched again as one text.
- **Fix:** Not tried. Each group of lines would need a text of its own.
- **Cost:** None.
- **Test:** `TestEscapesInAMailLoseNoRowUnderNot/distant_lines.eml` is expected to fail.
