# A centered heading took a line from the PDF column below it

- **Found by:** an independent test of the fixes to extraction.
- **How it showed:** A phrase across two lines of a left-aligned cell was missed if the second happened to be centered under the heading.
- **Cause:** A line continued the oldest aligned column.
- **Fix:** It continues the nearest one.
- **Cost:** None.
- **Test:** `centered_heading.pdf` in `TestFurtherReadingsHideNoMatch`.
