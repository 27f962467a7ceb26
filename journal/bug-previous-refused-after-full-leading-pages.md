# Open: Previous is refused on an unchanged source with page numbers

- **Found by:** an independent test of the reader's fixes.
- **How it showed:** A false `source_changed`, if rows without a time start both orders and their number is a multiple of the page size. 311a144 passes the walk that showed it, so it is probably a regression.
- **Cause:** Not traced. The range of those rows ends with an empty page.
- **Fix:** None tried. The fixes for rows without a time stay, because the faults that they removed gave wrong rows, and this one refuses by name.
- **Cost:** None.
- **Test:** `TestPreviousPageOfUnchangedFixedPagesWithALeadIsNotRefused`, expected to fail
